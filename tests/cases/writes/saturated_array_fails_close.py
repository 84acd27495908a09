"""`close` gives EIO on an array that is only saturated, while the mount's other uploads advance
(FC1). Timeouts and abandoned connections fail one file's upload four times, after which progress no
longer extends its `operation_timeout`.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

NEEDS_IDLE_MACHINE = True
MOUNT_COUNT = 12
THREAD_COUNT = MOUNT_COUNT * 24
BYTES_PER_SECOND = 2 * MIB
LOAD_SECONDS = 60
DATA = os.urandom(4 * MIB)


def run_case() -> None:
    """--control runs one thread per mount."""
    with start_cluster(mounts=MOUNT_COUNT, size="16G", block_servers=16, paths=2) as cluster:
        cluster.set_timers(operation_timeout="20s")
        cluster.enable_disk_limits()
        mount_paths = cluster.get_mount_paths()
        for name in cluster.get_names("block-"):
            cluster.limit_disk(name, BYTES_PER_SECOND)
        end_time = time.monotonic() + LOAD_SECONDS

        def count_failed_writes(index: int) -> int:
            writer_path = mount_paths[index % MOUNT_COUNT] / str(index)
            reader_path = mount_paths[index % MOUNT_COUNT - 1] / str(index)
            while time.monotonic() < end_time:
                try:
                    writer_path.write_bytes(DATA)
                except OSError as error:
                    print(f"write of {writer_path.name}: {error}")
                    return 1
                # Failed reads have their own case.
                with contextlib.suppress(OSError):
                    assert reader_path.read_bytes() == DATA
            return 0

        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            results = pool.map(count_failed_writes,
                               range(MOUNT_COUNT if IS_CONTROL else THREAD_COUNT))
            time.sleep(LOAD_SECONDS + 15)
            for name in cluster.get_names("block-"):
                cluster.limit_disk(name, 0)
            failed_count = sum(results)
        failed_close_count = sum(cluster.read_log(name).count("close of inode_id")
                                 for name in cluster.get_names("mount-"))
        print(f"{failed_count=} {failed_close_count=}")
        assert_correct(failed_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
