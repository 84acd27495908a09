"""Before Linux 6.6, a write that gives EDQUOT discards an earlier mapped store to its range, and
msync and fsync succeed (P1). The control leaves out the write.
"""

import ctypes
import os

from c_library import LIBC
from case_calls import map_shared, read_file, try_call, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import FaultCluster

FILE_SIZE = 100
MS_SYNC = 4


def store_and_sync(cluster: FaultCluster, write_offset: int) -> tuple[bool, list[bool]]:
    """Returns whether the file has the store, and whether msync and fsync have succeeded."""
    path_a, path_b = (mount / f"{write_offset}/table" for mount in cluster.get_mount_paths())
    path_a.parent.mkdir()
    write_file(path_a, b"." * FILE_SIZE)
    cluster.run_command("quota", "set", path_a.parent, "--bytes", FILE_SIZE)
    descriptor, write_descriptor = (os.open(path_a, os.O_RDWR) for _ in range(2))
    address = map_shared(descriptor, FILE_SIZE)
    ctypes.memmove(address, b"stored", 6)
    if not IS_CONTROL:
        assert try_call(os.pwrite, write_descriptor, b"X" * 1000, write_offset) != "ok"
    sync_results = [LIBC.msync(address, FILE_SIZE, MS_SYNC) == 0, LIBC.fsync(descriptor) == 0]
    data = read_file(path_b)[:6]
    LIBC.munmap(address, FILE_SIZE)
    LIBC.close(descriptor)
    LIBC.close(write_descriptor)
    print(f"{write_offset=} {sync_results=}: B reads {data!r}")
    return data == b"stored", sync_results


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=2, size="256M") as cluster:
        has_store, sync_results = store_and_sync(cluster, write_offset=2)
        # A write at the end of the file overwrites no store, and must not fail the mapping.
        append_result = store_and_sync(cluster, write_offset=FILE_SIZE)
    assert_correct(sync_results == [has_store, has_store])
    assert_correct(append_result == (True, [True, True]))


if __name__ == "__main__":
    run_and_exit(run_case)
