"""The kernel checks permissions against its cache, and the mutation is applied later."""

import errno
import os
import stat
import subprocess
import sys

import pytest

from system_calls import (ACCESS_ACL_NAME, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER,
                          ACL_USER_OBJ, UNPRIVILEGED_ID, encode_acl, open_descriptor,
                          repeat_in_background, requires_root, switch_user)

pytestmark = requires_root

GROUP_ID = 4400
# Repeats a statement as the user until its input ends.
LOOP_PROGRAM = f"""
import itertools, os, select, sys
os.chdir(sys.argv[1])
os.setgroups([{GROUP_ID}])
os.setgid({UNPRIVILEGED_ID})
os.setuid({UNPRIVILEGED_ID})
for index in itertools.count():
    if select.select([0], [], [], 0)[0]:
        break
    try:
        exec(sys.argv[2])
    except OSError as error:
        if error.errno not in ({errno.EACCES}, {errno.ESTALE}):
            raise
"""


@pytest.fixture
def directories(mounts):
    """One directory on each mount, writable by a supplementary group of the user."""
    (mounts[1] / "shot").mkdir()
    os.chown(mounts[1] / "shot", 0, GROUP_ID)
    (mounts[1] / "shot").chmod(0o775)
    return [mount_path / "shot" for mount_path in mounts]


def encode_user_acl(permissions):
    return encode_acl([(ACL_USER_OBJ, 7, -1), (ACL_USER, permissions, UNPRIVILEGED_ID),
                       (ACL_GROUP_OBJ, 7, -1), (ACL_MASK, 7, -1), (ACL_OTHER, 5, -1)])


PROTECTIONS = [
    (lambda path: path.chmod(0o755), lambda path: path.chmod(0o775)),
    (lambda path: os.chown(path, 0, 0), lambda path: os.chown(path, 0, GROUP_ID)),
    (lambda path: os.setxattr(path, ACCESS_ACL_NAME, encode_user_acl(5)),
     lambda path: os.removexattr(path, ACCESS_ACL_NAME)),
]


@pytest.mark.parametrize("statement", [
    "os.close(os.open(str(index), os.O_CREAT))", "os.mkdir(str(index)); os.rmdir(str(index))",
    "os.symlink('a', str(index)); os.rename(str(index), 'b'); os.unlink('b')"])
def test_no_entry_changes_after_write_protection(cluster, directories, statement):
    process = cluster.start_child(sys.executable, "-c", LOOP_PROGRAM, directories[0], statement,
                                  stdin=subprocess.PIPE)
    for protect, unprotect in PROTECTIONS * 10:
        start_time = directories[1].stat().st_mtime_ns
        while directories[1].stat().st_mtime_ns == start_time:
            assert process.poll() is None
        protect(directories[1])
        protected_time = directories[1].stat().st_mtime_ns
        # Follows the user's mutation in progress, which holds the directory's lock.
        (directories[0] / "absent").unlink(missing_ok=True)
        assert directories[1].stat().st_mtime_ns == protected_time
        unprotect(directories[1])
    process.communicate()
    assert process.returncode == 0


def test_group_member_keeps_access_beside_remote_changes(directories):
    for index in range(10):
        os.chown(directories[1], index + 1, GROUP_ID)
        with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID, GROUP_ID]):
            (directories[0] / f"{index}").mkdir()
            os.utime(directories[0])
        os.chown(directories[1] / f"{index}", 0, GROUP_ID)
        (directories[1] / f"{index}").chmod(0o775)
        with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID, GROUP_ID]):
            if index > 0:
                (directories[0] / f"{index}").rename(directories[0] / f"0/{index}")


def test_changes_of_read_permission_fail_no_mutation(directories):
    program = f"""
import os, sys
os.chdir(sys.argv[1])
os.setgroups([{GROUP_ID}])
os.setuid({UNPRIVILEGED_ID})
for index in range(100):
    os.mkdir(str(index))
"""
    with repeat_in_background(lambda index: directories[1].chmod((0o771, 0o775)[index % 2])):
        subprocess.run([sys.executable, "-c", program, directories[0]], check=True)


@pytest.mark.parametrize("gids, expected_bits", [([GROUP_ID], stat.S_ISGID), ([], 0)])
def test_acl_keeps_set_group_id_only_for_a_member(directories, gids, expected_bits):
    os.chown(directories[0], UNPRIVILEGED_ID, GROUP_ID)
    directories[0].chmod(0o2775)
    with switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID, *gids]):
        os.setxattr(directories[0], ACCESS_ACL_NAME, encode_user_acl(5))
    assert directories[1].stat().st_mode & stat.S_ISGID == expected_bits
    assert os.getxattr(directories[1], ACCESS_ACL_NAME) == encode_user_acl(5)


def test_acl_is_current_through_paths_without_a_lookup(mounts):
    (mounts[1] / "file").touch()
    with open_descriptor(mounts[0] / "file", os.O_PATH) as descriptor:
        for path, remote_path in ((mounts[0], mounts[1]),
                                  (f"/proc/self/fd/{descriptor}", mounts[1] / "file")):
            for permissions in (7, 0, 5):
                os.setxattr(remote_path, ACCESS_ACL_NAME, encode_user_acl(permissions))
                assert os.getxattr(path, ACCESS_ACL_NAME) == encode_user_acl(permissions)
