"""The kernel keeps a directory's ACLs until it looks the directory up or reads its attributes."""

import os
import time

import pytest

from system_calls import (ACCESS_ACL_NAME, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER,
                          ACL_USER_OBJ, DEFAULT_ACL_NAME, encode_acl)

# The directory's entry then has its longest timeout.
WARMUP_SECONDS = 1


def encode_user_acl(uid):
    return encode_acl([(ACL_USER_OBJ, 7, -1), (ACL_USER, 5, uid), (ACL_GROUP_OBJ, 5, -1),
                       (ACL_MASK, 7, -1), (ACL_OTHER, 5, -1)])


def read_acl(path, name):
    try:
        return os.getxattr(path, name)
    except OSError as error:
        return error.errno


@pytest.mark.parametrize("name", [ACCESS_ACL_NAME, DEFAULT_ACL_NAME])
def test_next_call_sees_each_change_of_an_acl(mounts, name):
    cached_path, other_path = (mount_path / "shot" for mount_path in mounts)
    other_path.mkdir()
    changes = [lambda: os.setxattr(other_path, name, encode_user_acl(1)),
               lambda: os.setxattr(other_path, name, encode_user_acl(2)),
               lambda: os.removexattr(other_path, name)]
    if name == ACCESS_ACL_NAME:
        changes.insert(2, lambda: other_path.chmod(0o750))
    for index, change in enumerate(changes):
        # A wait for an entry suspends the timeouts in its parent for 1 s.
        end_time = time.monotonic() + WARMUP_SECONDS + (1 if index > 0 else 0)
        old_acl = read_acl(cached_path, name)
        while time.monotonic() < end_time:
            assert read_acl(cached_path, name) == old_acl
            time.sleep(0.002)
        change()
        new_acl = read_acl(cached_path, name)
        assert new_acl != old_acl, index
        assert new_acl == read_acl(other_path, name), index
