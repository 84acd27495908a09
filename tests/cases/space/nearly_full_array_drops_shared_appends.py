"""With free space in one arena, a writer loses its write lease while it awaits a grant."""

import errno
import os
import statistics
import threading
import time

from case_calls import fill_array
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

IS_CPU_HEAVY = True


MOUNT_COUNT, SHARING_MOUNT_COUNT, SECONDS = 60, 6, 20


def run_case():
    """--control leaves the array empty."""
    with start_cluster(mounts=MOUNT_COUNT, size="1G", arena_size="16M") as cluster:
        root = cluster.get_mount_path(0)
        (root / "old").write_bytes(bytes(12 << 20))
        if not IS_CONTROL:
            fill_array(root / "filler")
        (root / "old").unlink()
        time.sleep(1)
        durations, errors, deadline = [], [], time.monotonic() + SECONDS

        def append_lines(index):
            name = "log" if index < SHARING_MOUNT_COUNT else f"log-{index}"
            while time.monotonic() < deadline:
                start_time = time.monotonic()
                try:
                    with open(cluster.get_mount_path(index) / name, "ab", 0) as file:
                        file.write(b"frame finished\n")
                        time.sleep(0.3)
                except OSError as error:
                    errors.append(errno.errorcode[error.errno])
                durations.append(time.monotonic() - start_time)

        threads = [
            threading.Thread(target=append_lines, args=(index,)) for index in range(MOUNT_COUNT)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        status = os.statvfs(root)
        print(
            f"{len(durations)} appends, median={statistics.median(durations):.1f} s, "
            f"max={max(durations):.1f} s, errors={errors}, "
            f"free_bytes={status.f_bfree * status.f_frsize}"
        )
        print(
            [
                (event["member"], event["cause"])
                for event in cluster.get_events()
                if event["path"] == "/log"
            ]
        )
        assert_correct("EIO" not in errors)


if __name__ == "__main__":
    run_and_exit(run_case)
