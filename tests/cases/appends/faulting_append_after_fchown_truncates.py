"""On a default mount, an io_uring append that gives EFAULT erases B's closed record, if the thread
has called fchown or getxattr on the file before (P1). The control leaves that call out.
"""

import errno
import os
from collections.abc import Callable

from case_calls import read_file, try_call, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from scenarios.io_uring_writes import submit_write


def is_data_lost(prepare_file: Callable[[int], object]) -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        path_a, path_b = (mount / "render.log" for mount in cluster.get_mount_paths())
        descriptor = os.open(path_a, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)
        if not IS_CONTROL:
            prepare_file(descriptor)
        write_file(path_b, b"record of B")
        result = submit_write(descriptor, address=0, length=4096)
        os.close(descriptor)
        assert result == -errno.EFAULT, f"the append returned {result=}"
        content = read_file(path_b)
    print(f"content after A's failed append: {content!r}")
    return bool(content != b"record of B")


def run_case():
    assert_correct(not is_data_lost(lambda file: os.fchown(file, os.getuid(), os.getgid())))
    assert_correct(
        not is_data_lost(lambda file: try_call(os.getxattr, file, "security.capability"))
    )


if __name__ == "__main__":
    run_and_exit(run_case)
