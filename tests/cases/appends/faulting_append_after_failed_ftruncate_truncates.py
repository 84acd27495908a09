"""A container's append that gives EFAULT erases B's closed record after a failed ftruncate (P1).
With --remove, RLIMIT_FSIZE fails the ftruncate, and a removexattr follows it. The control leaves
the ftruncate out.
"""

import errno
import os
import resource
import sys

from case_calls import read_file, try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit
from scenarios.io_uring_writes import submit_write


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        a, b = (mount / "render.log" for mount in cluster.get_mount_paths())
        descriptor = os.open(a, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
        b = b.rename(b.with_suffix(".old"))
        write_file(b, b"record of B")
        if "--remove" in sys.argv:
            resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, -1))
            print(try_call(os.ftruncate, descriptor, 1 << 31),
                  try_call(os.removexattr, descriptor, "security.capability"))
        elif not IS_CONTROL:
            print(try_call(os.ftruncate, descriptor, (1 << 62) + 1))
        result = submit_write(descriptor, address=0, length=4096)
        os.close(descriptor)
        assert result == -errno.EFAULT, f"the append returned {result=}"
        content = read_file(b)
    print(f"{content=}")
    assert_correct(content == b"record of B")


if __name__ == "__main__":
    run_and_exit(run_case)
