"""Two fences in quick succession block the page loads of a read-only file (R5, R20).

The lapse watch polls every 100 ms, and recalls nothing if its previous poll found no membership
lease. A shared page lease that is taken and fenced before the next poll stays held under the old
generation. Loads then wait and give EIO for as long as the file stays open on that mount.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

TIMEOUT_SECONDS = 5


def load_pages(reader, end_time):
    """Returns the longest duration of a `sendfile`. A call during a fence may fail."""
    max_duration = 0
    with open(os.memfd_create("copy"), "wb", 0) as copy:
        while (start_time := time.monotonic()) < end_time and max_duration < TIMEOUT_SECONDS:
            with contextlib.suppress(OSError):
                copy.seek(0)
                os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                os.sendfile(copy.fileno(), reader.fileno(), 0, 4096)
            max_duration = max(max_duration, time.monotonic() - start_time)
            time.sleep(0.002)
    return max_duration


def run_case():
    """--control waits 2.5 s after each fence, in which the mount always learns of it."""
    with start_cluster(mounts=1, size="1G") as cluster:
        cluster.set_timers(operation_timeout=f"{TIMEOUT_SECONDS}s")
        path = cluster.get_mount_path(0) / "texture"
        path.write_bytes(os.urandom(MIB))
        with open(path, "rb", 0) as reader, ThreadPoolExecutor(1) as pool:
            future, fence_count = pool.submit(load_pages, reader, time.monotonic() + 40), 0
            while not future.done():
                for _ in range(2):
                    cluster.run_command("fence", "mount-0", check=False)
                    fence_count += 1
                    time.sleep(2.5 if IS_CONTROL else 0.02)
                # No fence may end a blocked load.
                blocked_start_time = time.monotonic()
                with contextlib.suppress(OSError), open(os.memfd_create("copy"), "wb", 0) as copy:
                    time.sleep(0.15)
                    os.sendfile(copy.fileno(), reader.fileno(), MIB // 2, 4096)
                if time.monotonic() - blocked_start_time >= TIMEOUT_SECONDS:
                    break
        has_timed_out = "no page lease" in cluster.read_log("mount-0")
        print(f"{fence_count=} max_duration={future.result():.1f} {has_timed_out=}")
        assert_correct(not has_timed_out)


if __name__ == "__main__":
    run_and_exit(run_case)
