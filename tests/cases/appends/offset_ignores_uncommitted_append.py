"""The offset after an append on A ignores the record that B has appended and not committed.

The control commits B's record first.
"""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N23"


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        path_a, path_b = (path / "log" for path in cluster.get_mount_paths())
        path_a.touch()
        with open(path_a, "ab", 0) as file_a, open(path_b, "ab", 0) as file_b:
            file_b.write(b"first")
            if IS_CONTROL:
                os.fsync(file_b)
            file_a.write(b"second")
            offset = file_a.tell()
        assert path_b.read_bytes() == b"firstsecond"
        print(f"offset={offset}, expected 11")
        assert_correct(offset == len(b"firstsecond"))


if __name__ == "__main__":
    run_and_exit(run_case)
