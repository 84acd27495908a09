"""The permission checks that the kernel leaves to the file system. The model test has the rest."""

import os
import stat
import struct
import sys

import pytest

from system_calls import (ACCESS_ACL_NAME, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER,
                          ACL_USER_OBJ, DEFAULT_ACL_NAME, UNPRIVILEGED_ID, encode_acl,
                          requires_root, run_program, run_unprivileged)

pytestmark = requires_root

each_write = pytest.mark.parametrize("script", ['echo >> "$0"', 'echo 1<> "$0"', ': > "$0"',
                                                'truncate -s 1 "$0"'])


def encode_user_acl(permissions):
    return encode_acl([(ACL_USER_OBJ, 7, -1), (ACL_USER, permissions, UNPRIVILEGED_ID),
                       (ACL_GROUP_OBJ, 0, -1), (ACL_MASK, 7, -1), (ACL_OTHER, 0, -1)])


def test_acl_of_another_mount_applies_at_once(paths):
    paths[0].touch(0o600)
    for permissions in (0, 4, 0):
        os.setxattr(paths[0], ACCESS_ACL_NAME, encode_user_acl(permissions))
        assert run_unprivileged("cat", paths[1]) == (0 if permissions else 1)


def test_default_acl_is_inherited_across_mounts(mounts):
    os.setxattr(mounts[0], DEFAULT_ACL_NAME, encode_user_acl(5))
    (mounts[1] / "shot").mkdir()
    (mounts[0] / "shot/frame").touch()
    assert run_unprivileged("cat", mounts[1] / "shot/frame") == 0
    assert run_unprivileged("touch", mounts[1] / "shot/frame") == 1
    (mounts[0] / "shot").chmod(0o700)
    assert run_unprivileged("cat", mounts[1] / "shot/frame") == 1


@each_write
@pytest.mark.parametrize("capability, expected_mode", [(None, 0o777), ("fsetid", 0o6777)])
def test_write_clears_set_user_id(paths, script, capability, expected_mode):
    paths[0].write_text("program")
    paths[0].chmod(0o6777)
    assert run_unprivileged("sh", "-c", script, paths[0], capability=capability) == 0
    assert stat.S_IMODE(paths[1].stat().st_mode) == expected_mode


@each_write
def test_write_by_root_removes_file_capabilities(paths, script):
    paths[0].write_text("program")
    os.setxattr(paths[0], "security.capability", struct.pack("5I", 0x2000000, 1, 0, 0, 0))
    run_program("sh", "-c", script, paths[0])
    assert os.listxattr(paths[1]) == []


@pytest.mark.parametrize("script", ['rm -f "$0"', 'mv "$0" "$0.moved"'])
def test_cap_fowner_overrides_the_sticky_bit(paths, script):
    paths[0].parent.chmod(0o1777)
    paths[0].touch()
    assert run_unprivileged("sh", "-c", script, paths[1]) == 1
    assert run_unprivileged("sh", "-c", script, paths[1], capability="fowner") == 0


def test_only_cap_sys_admin_lists_trusted_attributes(paths):
    paths[0].touch()
    os.setxattr(paths[0], "trusted.shot", b"")
    command = sys.executable, "-c", "import os, sys; exit(len(os.listxattr(sys.argv[1])))", paths[1]
    assert run_unprivileged(*command) == 0
    assert run_unprivileged(*command, capability="sys_admin") == 1
    run_program("setpriv", "--bounding-set=-sys_admin", *command)


@pytest.mark.parametrize("capability, expected_mode", [(None, 0o710), ("fsetid", 0o2710)])
def test_create_outside_the_group_clears_set_group_id(paths, capability, expected_mode):
    paths[0].parent.chmod(0o2777)
    assert run_unprivileged(sys.executable, "-c", "import os, sys; os.mknod(sys.argv[1], 0o2710)",
                            paths[0], capability=capability) == 0
    assert stat.S_IMODE(paths[1].stat().st_mode) == expected_mode
