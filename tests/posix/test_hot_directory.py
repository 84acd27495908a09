"""Of a directory that several mounts change, they cache only the permissions."""

import errno
import os
import time

import pytest

from harness import wait_until
from system_calls import (ACCESS_ACL_NAME, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER,
                          ACL_USER_OBJ, UNPRIVILEGED_ID, encode_acl, expect_errno,
                          open_descriptor, switch_user)

READ_COUNTER_NAME = "metadata_server.hot_directory_read"
LOOKUP_COUNTER_NAME = "metadata_server.hot_directory_lookup"
DENYING_ACL = encode_acl([(ACL_USER_OBJ, 7, -1), (ACL_USER, 5, UNPRIVILEGED_ID),
                          (ACL_GROUP_OBJ, 7, -1), (ACL_MASK, 7, -1), (ACL_OTHER, 5, -1)])


def add_and_remove_file(directory):
    (directory / "file").write_bytes(b"")
    (directory / "file").unlink()


@pytest.fixture
def hot_directories(cluster, mounts):
    """The path of one directory on each mount. Both have cached its permissions."""
    directories = [mount_path / "output" for mount_path in mounts]
    directories[0].mkdir()
    os.chown(directories[0], 0, UNPRIVILEGED_ID)
    directories[0].chmod(0o775)

    def is_hot():
        for directory in directories * 4:
            add_and_remove_file(directory)
        return cluster.get_counter(READ_COUNTER_NAME) > 0

    wait_until(is_hot, "the directory became hot")
    for directory in directories * 4:
        add_and_remove_file(directory)
    return directories


def test_permission_checks_need_no_query(cluster, hot_directories):
    cluster.require_cached_directory_attributes()
    initial_count = cluster.get_counter(READ_COUNTER_NAME)
    for directory in hot_directories * 50:
        add_and_remove_file(directory)
        # The kernel would cache names in a directory that seemed constant for 1 s.
        time.sleep(0.02)
    # There are 400 checks. A cache lease can lapse on a busy machine.
    assert cluster.get_counter(READ_COUNTER_NAME) - initial_count < 100


def test_walks_need_no_query(cluster, hot_directories):
    cluster.require_cached_directory_attributes()
    first, second = hot_directories
    (first / "kept").write_bytes(b"")
    initial_count = cluster.get_counter(LOOKUP_COUNTER_NAME)
    for _ in range(16):
        add_and_remove_file(second)
        # The kernel's entry of the directory expires.
        time.sleep(0.12)
        os.close(os.open(first / "kept", os.O_RDONLY))
    # There are 32 such walks. A cache lease can lapse on a busy machine.
    assert cluster.get_counter(LOOKUP_COUNTER_NAME) - initial_count < 16


def test_walk_sees_replaced_directory(hot_directories):
    first, second = hot_directories
    second.rename(second.with_name("old"))
    with expect_errno(errno.ENOENT):
        add_and_remove_file(first)
    second.mkdir()
    (first / "new").write_bytes(b"")
    assert os.listdir(second) == ["new"]


@pytest.mark.parametrize("revoke_access", [
    lambda path: path.chmod(0o755),
    lambda path: os.chown(path, 0, 0),
    lambda path: os.setxattr(path, ACCESS_ACL_NAME, DENYING_ACL),
], ids=["mode", "group", "acl"])
def test_next_create_sees_changed_permissions(hot_directories, revoke_access):
    with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID]):
        for directory in hot_directories:
            add_and_remove_file(directory)
    revoke_access(hot_directories[1])
    for directory in hot_directories:
        with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID]), expect_errno(errno.EACCES):
            (directory / "file").write_bytes(b"")


def test_stat_returns_current_attributes(hot_directories):
    first, second = hot_directories
    with open_descriptor(first, os.O_RDONLY) as descriptor:
        for index in range(5):
            add_and_remove_file(first)
            (second / str(index)).mkdir()
            status = os.fstat(descriptor) if index % 2 else first.stat()
            assert status.st_nlink == index + 3
            assert status.st_mtime_ns == second.stat().st_mtime_ns
