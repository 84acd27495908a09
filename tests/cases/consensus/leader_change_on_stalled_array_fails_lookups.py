"""While the array's writes stall, a leader change fails lookups and reads of unrelated files."""

import os
import time

from case_setup import IS_CONTROL, BugReproduced, run_and_exit, start_cluster


def run_case() -> None:
    """The control keeps the leader."""
    with start_cluster(mounts=2, size="256M") as cluster:
        cluster.enable_disk_stalls("block-0", "block-1")
        first, second = cluster.get_mount_paths()
        (first / "frame").write_bytes(b"x" * 9999)
        (first / "directory").mkdir()
        time.sleep(2)
        with open(second / "frame", "rb", 0) as file, cluster.stall_disks("block-0", "block-1"):
            cluster.start_child("mkdir", first / "directory/new")
            time.sleep(3)
            if not IS_CONTROL:
                cluster.run_command("transfer-leadership")
            time.sleep(2)
            start_time = time.monotonic()
            try:
                assert os.pread(file.fileno(), 1, 0) == b"x"
            except OSError as error:
                print(f"FAIL: pread after {time.monotonic() - start_time:.1f} s: {error}")
                raise BugReproduced


if __name__ == "__main__":
    run_and_exit(run_case)
