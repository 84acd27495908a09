"""A mount fills the array with writes of one size. Another mount sees a prefix of one of them."""

import errno
import os

from case_calls import try_call
from case_setup import KIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N370"
RECORD = os.urandom(901 * KIB)


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        path, other_path = (mount / "records" for mount in cluster.get_mount_paths())
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        try:
            while True:
                assert os.write(descriptor, RECORD) == len(RECORD)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
        try_call(os.close, descriptor)
        size = other_path.stat().st_size
        print(f"{size=}")
        assert_correct(size % len(RECORD) == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
