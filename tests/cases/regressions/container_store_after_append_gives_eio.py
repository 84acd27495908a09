"""Without CAP_DAC_READ_SEARCH, a mapped store BELOW the old size is dropped after B's append (D15).

The daemon has its own PID namespace, and both mounts hold a lock. The control has the capability.
"""

import ctypes
import fcntl
import os

from case_calls import libc, map_shared, read_file, try_call, write_file
from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster

MAPPING_SIZE = 4096


def run_case():
    # In that mode, a shared mapping needs the capability.
    os.environ.pop("ARENAFS_BASELINE_KERNEL", None)
    with start_cluster(mounts=2) as cluster:
        restriction = [] if IS_CONTROL else ["setpriv", "--bounding-set", "-dac_read_search"]
        restart_mount_with_prefix(cluster, "unshare", "--pid", "--fork", "--kill-child",
                                  *restriction)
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
        libc.munmap(address, MAPPING_SIZE)
        libc.close(descriptor)
        content = read_file(b)
    print(f"fsync: {outcome}; B reads {content}")
    return outcome != "ok" or content != b"HEADER record"


if __name__ == "__main__":
    run_and_exit(run_case)
