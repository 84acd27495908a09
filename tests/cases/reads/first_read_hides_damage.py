"""A read of 2 MiB that meets damage returns a short count instead of EIO (P4).

The control reads less than 1 MiB.
"""

import os

from case_calls import try_call
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from scenarios.damaged_frame import FILE_SIZE, write_damaged_frame

OPEN_BUG = "J21"


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        write_damaged_frame(cluster)
        descriptor = os.open(cluster.get_mount_path(0) / "frame", os.O_RDONLY | os.O_DIRECT)
        offset = MIB + MIB // 4 if IS_CONTROL else 0
        outcome = try_call(os.pread, descriptor, FILE_SIZE - offset, offset)
        os.close(descriptor)
    print(f"{outcome=}")
    assert_correct(outcome != "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
