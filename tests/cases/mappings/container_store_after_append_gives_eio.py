"""A container's mapped store below the old size is dropped after B's append, although both mounts
hold a lock.
"""

import ctypes
import fcntl
import os

from c_library import LIBC
from case_calls import map_shared, read_file, try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit

MAPPING_SIZE = 4096


def run_case():
    with start_cluster_for_container(mounts=2) as cluster:
        a, b = (path / "table" for path in cluster.get_mount_paths())
        write_file(b, b"header")
        descriptor = os.open(a, os.O_RDWR)
        address = map_shared(descriptor, MAPPING_SIZE)
        with open(b, "ab") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            file.write(b" record")
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        ctypes.memmove(address, b"HEADER", 6)
        outcome = try_call(os.fsync, descriptor)
        LIBC.munmap(address, MAPPING_SIZE)
        LIBC.close(descriptor)
        content = read_file(b)
    print(f"fsync: {outcome}; B reads {content}")
    assert_correct(outcome == "ok")
    assert_correct(content == b"HEADER record")


if __name__ == "__main__":
    run_and_exit(run_case)
