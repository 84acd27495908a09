"""The kernel refers to a deleted file without having opened it."""

import os
from pathlib import Path

import pytest

from fault_cluster import MIB, FaultCluster
from file_agent import call_c_library
from harness import wait_until
from system_calls import get_used_bytes, open_descriptor, requires_root, wait_for_reclaim

IN_DELETE_SELF = 0x400
CAN_PRUNE_INODES = (tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 18)
                    and os.environ.get("ARENAFS_BASELINE_KERNEL") != "1")


@requires_root
@pytest.mark.skipif(not CAN_PRUNE_INODES, reason="needs FUSE_NOTIFY_PRUNE")
def test_replaced_file_lasts_until_its_descriptor_is_closed(cluster: FaultCluster,
                                                            paths: list[Path]) -> None:
    data = os.urandom(MIB)
    paths[1].write_bytes(data)
    with open_descriptor(paths[0], os.O_PATH) as descriptor:
        paths[1].with_name("next").touch()
        paths[1].with_name("next").rename(paths[1])
        wait_for_reclaim(paths[1].parent)
        reopened_path = Path(f"/proc/self/fd/{descriptor}")
        assert reopened_path.read_bytes() == data
        cluster.kill(cluster.get_leader())
        wait_for_reclaim(paths[1].parent)
        assert reopened_path.read_bytes() == data
        assert os.fstat(descriptor).st_nlink == 0
    wait_until(lambda: get_used_bytes(paths[1].parent) == 0, "the space was freed")


@pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)
def test_cached_and_watched_files_are_freed(mounts: list[Path]) -> None:
    a, b = mounts
    with open(call_c_library("inotify_init")) as watches:
        for name in ("cached", "watched"):
            (b / name).write_bytes(bytes(MIB))
            (a / name).stat()
        call_c_library("inotify_add_watch", watches.fileno(), bytes(a / "watched"),
                       IN_DELETE_SELF)
        for name in ("cached", "watched"):
            (b / name).unlink()
        wait_until(lambda: get_used_bytes(b) == 0, "the space was freed")
