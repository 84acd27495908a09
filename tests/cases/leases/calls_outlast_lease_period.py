"""Without a lease, two calls wait for a minute instead of failing (P3): sendfile, and fsync of more
dirty pages than the mount keeps in memory.
"""

import ctypes
import os
from concurrent.futures import ThreadPoolExecutor, wait

from c_library import LIBC
from case_calls import map_shared, read_file, try_call, write_file
from case_setup import MIB, assert_correct, run_and_exit, start_cluster
from harness import wait_until

# Above 3/16 of memory_limit.
MAPPING_SIZE = 16 * MIB
# Bounds the hang, and is far below the 60 s of a page fault.
TIMEOUT_SECONDS = 25


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        cluster.add_config_table("mount", memory_limit="64M")
        a, b = cluster.get_mount_paths()
        write_file(a / "clip", b"clip")
        write_file(a / "image", bytes(MAPPING_SIZE))
        source = os.open(a / "clip", os.O_RDONLY)
        target = os.open(a / "image", os.O_RDWR)
        address = map_shared(target, MAPPING_SIZE)
        ctypes.memset(address, 7, MAPPING_SIZE)
        with ThreadPoolExecutor() as executor, cluster.pause_processes("metadata-0", "metadata-1"):
            wait_until(lambda: try_call(os.pread, source, 1, 0) != "ok", "the lease lapsed")
            calls = [executor.submit(try_call, os.sendfile, os.memfd_create("copy"), source, 0, 4),
                     executor.submit(try_call, os.fsync, target)]
            wait(calls, TIMEOUT_SECONDS)
            outcomes = [call.result() if call.done() else "blocked" for call in calls]
        for index in (0, 1):
            cluster.wait_until_writable(index)
        LIBC.munmap(address, MAPPING_SIZE)
        close_outcome = try_call(os.close, target)
        os.close(source)
        lost_count = MAPPING_SIZE - read_file(b / "image").count(7)
    print(f"sendfile and fsync: {outcomes}; close: {close_outcome}; lost bytes: {lost_count}")
    assert_correct("blocked" not in outcomes)
    assert_correct("ok" not in outcomes)
    assert_correct(lost_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
