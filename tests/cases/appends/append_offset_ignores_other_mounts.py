"""After an O_APPEND write, lseek(SEEK_CUR) names another mount's record instead of the caller's
own.
"""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        with open(a / "log", "a+b", 0) as own_file, open(
            (a if IS_CONTROL else b) / "log", "ab", 0
        ) as other_file:
            other_file.write(b"BBBB")
            os.fsync(other_file.fileno())
            own_file.write(b"AAAA")
            offset = os.lseek(own_file.fileno(), 0, os.SEEK_CUR)
            record = os.pread(own_file.fileno(), 4, offset - 4)
        print(f"offset={offset} (expected 8); the record that ends there is {record}")
        assert_correct(offset == 8)


if __name__ == "__main__":
    run_and_exit(run_case)
