"""A container's append that gives EFAULT erases B's closed record after a successful ftruncate, if
a short page read has lowered the kernel's size since (P1). In the control, B makes that truncation,
and A calls fstat.
"""

import mmap
import os

from case_calls import read_file, write_file
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit
from scenarios.io_uring_writes import submit_write


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        a, b = (mount / "render.log" for mount in cluster.get_mount_paths())
        descriptor = os.open(a, os.O_RDWR | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
        b = b.rename(b.with_suffix(".old"))
        write_file(b, b"x" * 300)
        os.truncate(b if IS_CONTROL else descriptor, 200)
        assert os.fstat(descriptor).st_size == 200
        with mmap.mmap(descriptor, 200, mmap.MAP_PRIVATE) as mapping:
            os.truncate(b, 1)
            assert mapping[:1] == b"x"
        with open(b, "ab") as file:
            file.write(b"record of B")
        result = submit_write(descriptor, address=0, length=4096)
        os.close(descriptor)
        content = read_file(b)
    print(f"{result=} {content=}")
    assert_correct(content == b"xrecord of B")


if __name__ == "__main__":
    run_and_exit(run_case)
