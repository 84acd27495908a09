"""After B's append, a container's mapped store under a lock is lost (P1)."""

import ctypes
import fcntl
import os
import time

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit

OLD_RECORD, NEW_RECORD, UPDATE = b"1" * 100, b"2" * 100, b"3" * 100
MAPPING_SIZE = 4096


def append_record(path):
    with open(path, "ab") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        file.write(NEW_RECORD)
    # Longer than the periodic revalidation.
    time.sleep(2.5)


def is_store_kept(a, b):
    write_file(b, OLD_RECORD)
    descriptor = os.open(a, os.O_RDWR)
    address = map_shared(descriptor, MAPPING_SIZE)
    append_record(b)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    ctypes.memmove(address + len(OLD_RECORD), UPDATE, len(UPDATE))
    os.fsync(descriptor)
    LIBC.munmap(address, MAPPING_SIZE)
    os.close(descriptor)
    return read_file(b) == OLD_RECORD + UPDATE


def run_case():
    with start_cluster_for_container(mounts=2) as cluster:
        is_kept = is_store_kept(*(path / "table" for path in cluster.get_mount_paths()))
    print(f"B reads the synced store: {is_kept}")
    assert_correct(is_kept)


if __name__ == "__main__":
    run_and_exit(run_case)
