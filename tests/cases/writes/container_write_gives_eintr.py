"""A container's write at a file's former end gives EINTR."""

import os

from c_library import LIBC
from case_calls import write_file
from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        descriptor = os.open(a / "file", os.O_WRONLY | os.O_CREAT)
        write_file(b / "file", bytes(100))
        # os.write() would repeat the call.
        result = LIBC.write(descriptor, b"header", 6)
        os.close(descriptor)
    print(f"write: {result}")
    assert_correct(result == 6)


if __name__ == "__main__":
    run_and_exit(run_case)
