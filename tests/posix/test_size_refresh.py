"""The calls after which stat(2) refreshes the kernel's size of a closed file."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from event_counts import read_event_count
from fault_cluster import FaultCluster
from system_calls import open_descriptor, requires_root

pytestmark = requires_root


def test_chown_causes_no_later_refresh(cluster: FaultCluster, paths: list[Path]) -> None:
    paths[1].touch()
    os.chown(paths[0], 1, 1)
    initial_count = read_event_count(cluster, "fuse.inode_refreshed")
    for size in range(1, 4):
        os.truncate(paths[1], size)
        assert paths[0].stat().st_size == size
    assert read_event_count(cluster, "fuse.inode_refreshed") == initial_count


def test_open_waits_only_for_other_threads_that_resize(cluster: FaultCluster,
                                                       paths: list[Path]) -> None:
    """No test can stop a thread between the kernel's change of the size and its truncation."""
    def count_waits_of_read() -> int:
        initial_count = read_event_count(cluster, "fuse.resizing_threads_awaited")
        assert paths[0].read_bytes() == paths[1].read_bytes()
        return read_event_count(cluster, "fuse.resizing_threads_awaited") - initial_count

    paths[1].write_bytes(b"a")
    # The descriptor keeps the kernel's inode.
    with ThreadPoolExecutor(1) as executor, open_descriptor(paths[0], os.O_PATH):
        executor.submit(paths[0].stat).result()
        assert count_waits_of_read() == 0
        paths[1].write_bytes(b"ab")
        paths[0].stat()
        assert count_waits_of_read() == 0
        paths[1].write_bytes(b"abc")
        executor.submit(paths[0].stat).result()
        assert [count_waits_of_read(), count_waits_of_read()] == [1, 0]
