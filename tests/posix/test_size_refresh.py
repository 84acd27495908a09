"""The calls after which stat(2) refreshes the kernel's size of a closed file."""

import os
from pathlib import Path

from event_counts import read_event_count
from fault_cluster import FaultCluster
from system_calls import requires_root

pytestmark = requires_root


def test_chown_causes_no_later_refresh(cluster: FaultCluster, paths: list[Path]) -> None:
    paths[1].touch()
    os.chown(paths[0], 1, 1)
    initial_count = read_event_count(cluster, "fuse.inode_refreshed")
    for size in range(1, 4):
        os.truncate(paths[1], size)
        assert paths[0].stat().st_size == size
    assert read_event_count(cluster, "fuse.inode_refreshed") == initial_count
