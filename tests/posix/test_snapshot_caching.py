"""The kernel's cache of the attributes of directories in a snapshot."""

import os

from event_counts import read_event_count
from fault_cluster import FaultCluster
from harness import wait_until

DEPTH = 16
CALL_COUNT = 50


def test_cached_snapshot_directory_is_not_writable(cluster: FaultCluster) -> None:
    cluster.require_cached_directory_attributes()
    show = cluster.get_mount_path(0) / "cached-snapshot"
    relative_path = "/".join("d" * DEPTH)
    (show / relative_path).mkdir(parents=True)
    cluster.run_command("snapshot", "create", show, "old")
    directory = show / ".snapshots/old" / relative_path

    def read_request_count() -> int:
        return read_event_count(cluster, "getattr", metric="arenafs_mount_operations_total")

    def is_cached() -> bool:
        start_count = read_request_count()
        for _ in range(CALL_COUNT):
            os.stat(directory)
        return read_request_count() - start_count < CALL_COUNT * DEPTH / 2

    for _ in range(3):
        wait_until(is_cached, "the kernel caches the directories")
        os.stat(directory)
        assert not os.access(directory, os.W_OK)
        assert os.access(show, os.W_OK)
