"""Transfers of a file by sendfile."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait

from case_calls import try_call, write_file
from fault_cluster import MEMBERSHIP_LEASE_SECONDS, FaultCluster
from harness import wait_until


def open_clip(cluster: FaultCluster) -> int:
    write_file(cluster.get_mount_path(0) / "clip", b"clip")
    return os.open(cluster.get_mount_path(0) / "clip", os.O_RDONLY)


def get_sendfile_outcome(cluster: FaultCluster, source: int, begin_trigger: Callable[[], None],
                         end_trigger: Callable[[], None]) -> str:
    """Calls sendfile after the lease has lapsed and `begin_trigger` has returned."""
    with ThreadPoolExecutor() as executor, cluster.pause_processes("metadata-0", "metadata-1"):
        wait_until(lambda: try_call(os.pread, source, 1, 0) != "ok", "the lease lapsed")
        begin_trigger()
        call = executor.submit(try_call, os.sendfile, os.memfd_create("copy"), source, 0, 4)
        wait([call], 2 * MEMBERSHIP_LEASE_SECONDS)
        outcome = call.result() if call.done() else "blocked"
        end_trigger()
    print(f"sendfile: {outcome}")
    return outcome
