"""P2: the replies that the request reader sends without a task are current."""

import errno
import os
import stat
from collections.abc import Callable
from pathlib import Path

import pytest

from event_counts import read_event_count
from fault_cluster import FaultCluster
from harness import wait_until
from system_calls import (ACCESS_ACL_NAME, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER,
                          ACL_USER_OBJ, UNPRIVILEGED_ID, encode_acl, expect_errno, requires_root,
                          switch_user)

WALK_COUNT = 50

pytestmark = [requires_root, pytest.mark.plain_mount]


def walk_as_non_owner(directory: Path) -> None:
    with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID]):
        (directory / "module.py").stat()


def wait_for_cached_replies(cluster: FaultCluster, directory: Path) -> None:
    """Each walk sends a GETATTR and a GETXATTR for `directory`, and a GETXATTR for the root."""
    def are_replies_cached() -> bool:
        os.listdir(directory)
        start_count = read_event_count(cluster, "fuse.cached_reply")
        for _ in range(WALK_COUNT):
            walk_as_non_owner(directory)
        return read_event_count(cluster, "fuse.cached_reply") - start_count > 2 * WALK_COUNT

    wait_until(are_replies_cached, f"the requests for directory={directory} needed no task")


def test_next_walk_sees_each_change_of_a_listed_directory(
        start_cluster: Callable[..., FaultCluster]) -> None:
    cluster = start_cluster(mounts=2)
    cluster.require_cached_directory_attributes()
    listed, other = (path / "package" for path in cluster.get_mount_paths())
    other.mkdir(0o755)
    (other / "module.py").touch()

    wait_for_cached_replies(cluster, listed)
    os.setxattr(other, ACCESS_ACL_NAME, encode_acl([
        (ACL_USER_OBJ, 7, -1), (ACL_USER, 0, UNPRIVILEGED_ID), (ACL_GROUP_OBJ, 5, -1),
        (ACL_MASK, 5, -1), (ACL_OTHER, 5, -1)]))
    for _ in range(2):
        with expect_errno(errno.EACCES):
            walk_as_non_owner(listed)
    os.removexattr(other, ACCESS_ACL_NAME)

    wait_for_cached_replies(cluster, listed)
    cluster.pause("mount-0")
    try:
        other.chmod(0o700)
    finally:
        cluster.resume("mount-0")
    # The pause can outlast the membership lease.
    cluster.wait_until_writable(0)
    assert stat.S_IMODE(listed.stat().st_mode) == 0o700
    with expect_errno(errno.EACCES):
        walk_as_non_owner(listed)
