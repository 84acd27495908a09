"""On a full array, a writer gets no ENOSPC while other programs keep deleting empty files. Its call
waits for tens of seconds instead of 0.2 s, and gives EIO if it reaches `operation_timeout` (60 s).

GrantScheduler::has_no_free_bytes() requires a trash without entries. Each deletion adds one, and
new ones arrive while a purge commits, although none of them holds any space. is_full() excludes the
inodes that were unlinked during the shortage for this reason, but not their entries. Promises S16
and D1.
"""

import sys
import time

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G10"
NO_SPACE = "No space left on device"
DELETER_COUNT = 24
DELETER = "import os, sys\nwhile True: os.mknod(sys.argv[1]); os.unlink(sys.argv[1])"


def run_case():
    with start_cluster(mounts=3, size="128M", paths=2) as cluster:
        if not IS_CONTROL:
            cluster.run_command("trash", "set", "/", "--keep", "24h")
        mount_path, *other_mount_paths = cluster.get_mount_paths()
        for size in (8 * MIB, MIB, 64 * KIB, 1000):
            index = 0
            while try_call(write_file, mount_path / f"{size}-{index}", bytes(size)) == "ok":
                index += 1
        for index in range(DELETER_COUNT):
            directory = other_mount_paths[index % 2] / f"job-{index}"
            directory.mkdir()
            cluster.start_child(sys.executable, "-c", DELETER, directory / "lock")
        time.sleep(2)
        for index in range(10):
            start_time = time.monotonic()
            outcome = try_call(write_file, mount_path / f"frame-{index}", bytes(MIB))
            seconds = time.monotonic() - start_time
            print(f"write to the full array: {outcome} after {seconds:.2f} s")
            assert_correct(outcome == NO_SPACE and seconds < 10)


if __name__ == "__main__":
    run_and_exit(run_case)
