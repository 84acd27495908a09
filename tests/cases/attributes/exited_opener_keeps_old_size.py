"""A store under a lock is lost if the last opener has exited (P1). The control leaves out the other
process's read.
"""

import ctypes
import fcntl
import os
import subprocess
import time

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OLD_RECORD, NEW_RECORD, UPDATE = b"1" * 100, b"2" * 100, b"3" * 100
MAPPING_SIZE = 4096


def run_case():
    with start_cluster(mounts=2) as cluster:
        a, b = (path / "table" for path in cluster.get_mount_paths())
        write_file(b, OLD_RECORD)
        descriptor = os.open(a, os.O_RDWR)
        address = map_shared(descriptor, MAPPING_SIZE)
        if not IS_CONTROL:
            subprocess.run(["cat", a], stdout=subprocess.DEVNULL, check=True)
        with open(b, "ab") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            file.write(NEW_RECORD)
        # Longer than the periodic revalidation.
        time.sleep(2.5)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        ctypes.memmove(address + len(OLD_RECORD), UPDATE, len(UPDATE))
        os.fsync(descriptor)
        LIBC.munmap(address, MAPPING_SIZE)
        os.close(descriptor)
        is_kept = read_file(b) == OLD_RECORD + UPDATE
    print(f"B reads the synced store: {is_kept}")
    assert_correct(is_kept)


if __name__ == "__main__":
    run_and_exit(run_case)
