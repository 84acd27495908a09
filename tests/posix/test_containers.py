"""Callers in a container have the permissions that they would have on a local file system."""

import errno
import os
import stat
import subprocess
import sys
import time

import pytest

from system_calls import UNPRIVILEGED_ID, repeat_in_background, requires_root, switch_user

pytestmark = requires_root

GROUP_ID = 4400
IN_CONTAINER = ("unshare", "--pid", "--kill-child")
WITHOUT_CAPABILITIES = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")
AS_USER = ("setpriv", f"--reuid={UNPRIVILEGED_ID}", f"--regid={UNPRIVILEGED_ID}")
# Opens a file, and runs a statement once its input ends. Exits with the error number.
DESCRIPTOR_PROGRAM = """
import os, sys
descriptor = os.open(sys.argv[1], int(sys.argv[3]))
print(flush=True)
sys.stdin.read()
try:
    exec(sys.argv[2])
except OSError as error:
    sys.exit(error.errno)
"""

parametrize_open_flags = pytest.mark.parametrize("open_flags", [os.O_RDONLY, os.O_WRONLY],
                                                 ids=["O_RDONLY", "O_WRONLY"])


def create_sticky_directory(path):
    path.mkdir()
    os.chown(path, 1001, 1001)
    path.chmod(0o1777)


def run_after_change(cluster, prefix, path, statement, change_permissions, open_flags):
    process = cluster.start_child(*IN_CONTAINER, *prefix, sys.executable, "-c", DESCRIPTOR_PROGRAM,
                                  path, statement, str(open_flags), stdin=subprocess.PIPE,
                                  stdout=subprocess.PIPE)
    assert process.stdout.readline()
    change_permissions()
    process.communicate()
    return process.returncode


@parametrize_open_flags
def test_descriptor_keeps_no_former_permission(cluster, paths, open_flags):
    paths[1].touch()
    for statement in ("os.fchown(descriptor, 0, -1)", "os.fchmod(descriptor, 0o777)",
                      "os.utime(descriptor)", "os.setxattr(descriptor, 'user.a', b'')"):
        os.chown(paths[1], 0, GROUP_ID)
        assert run_after_change(cluster, WITHOUT_CAPABILITIES, paths[0], statement,
                                lambda: os.chown(paths[1], 1001, -1), open_flags
                                ) in (errno.EPERM, errno.EACCES), statement


@pytest.mark.parametrize("mount_index", [0, 1], ids=["local", "remote"])
def test_root_keeps_its_capabilities_after_a_rename(mounts, mount_index):
    with open(mounts[0] / "temporary", "wb") as file:
        (mounts[mount_index] / "temporary").rename(mounts[mount_index] / "frame")
        os.chown(mounts[1] / "frame", 1001, 1001)
        subprocess.run([*IN_CONTAINER, "touch", "-d", "2020-01-01", "-"], stdout=file, check=True)


def test_root_without_capabilities_changes_no_protected_directory(cluster, paths):
    program = f"""
import itertools, os, select, sys
os.chdir(sys.argv[1])
for index in itertools.count():
    if select.select([0], [], [], 0)[0]:
        break
    try:
        os.mkdir(str(index))
    except OSError as error:
        assert error.errno == {errno.EACCES}
"""
    paths[1].mkdir()
    os.chown(paths[1], 1001, 1001)
    process = cluster.start_child(*IN_CONTAINER, *WITHOUT_CAPABILITIES, sys.executable, "-c",
                                  program, paths[0], stdin=subprocess.PIPE)
    for _ in range(30):
        start_time = paths[1].stat().st_mtime_ns
        paths[1].chmod(0o777)
        while paths[1].stat().st_mtime_ns == start_time:
            assert process.poll() is None
        paths[1].chmod(0o755)
        protected_time = paths[1].stat().st_mtime_ns
        # Follows the mutation in progress, which holds the directory's lock.
        (paths[0] / "absent").unlink(missing_ok=True)
        assert paths[1].stat().st_mtime_ns == protected_time
    process.communicate()
    assert process.returncode == 0


@parametrize_open_flags
def test_root_keeps_its_capabilities_after_a_remote_chown(cluster, paths, open_flags):
    paths[0].touch()
    for command in (("touch",), ("touch", "-d", "2020-01-01"), ("chmod", "644"), ("chown", "0")):
        os.chown(paths[0], 0, 0)
        os.chown(paths[1], 1001, 1001)
        subprocess.run([*IN_CONTAINER, *command, paths[0]], check=True)
    os.chown(paths[1], 1001, 1001)
    assert run_after_change(cluster, (), paths[0], "os.fchmod(descriptor, 0o600)",
                            lambda: os.chown(paths[1], 1002, -1), open_flags) == 0


@pytest.mark.parametrize("prefix, modes", [((*AS_USER, f"--groups={GROUP_ID}"), (0o777, 0o770)),
                                           ((), (0o777, 0o755))], ids=["member", "root"])
def test_rename_succeeds_beside_changes_of_write_permission(paths, prefix, modes):
    program = """
import os, sys
os.chdir(sys.argv[1])
os.mkdir("0")
for index in range(100):
    os.rename(str(index), str(index + 1))
"""

    def change_mode(index):
        paths[1].chmod(modes[index % 2])
        time.sleep(0.002)

    paths[1].mkdir()
    os.chown(paths[1], 1001, GROUP_ID)
    change_mode(1)
    with repeat_in_background(change_mode):
        subprocess.run([*IN_CONTAINER, *prefix, sys.executable, "-c", program, paths[0]],
                       check=True)


def test_write_clears_set_group_id_of_a_foreign_group(paths):
    paths[1].touch()
    os.chown(paths[1], 0, GROUP_ID)
    for gid, expected_bits in ((GROUP_ID, stat.S_ISGID), (UNPRIVILEGED_ID, 0)):
        paths[1].chmod(0o2666)
        with switch_user(UNPRIVILEGED_ID, [gid]), open(paths[0], "ab") as file:
            file.write(b"x")
        assert paths[1].stat().st_mode & stat.S_ISGID == expected_bits


def test_root_without_capabilities_respects_the_sticky_bit(cluster):
    program = f"""
import os, select, sys
os.chdir(sys.argv[1])
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    try:
        os.unlink("file")
    except OSError as error:
        assert error.errno in ({errno.ENOENT}, {errno.EPERM}, {errno.ESTALE})
"""
    local, remote = (mount_path / "shared" for mount_path in cluster.get_mount_paths())
    create_sticky_directory(remote)
    process = cluster.start_child(*IN_CONTAINER, *WITHOUT_CAPABILITIES, sys.executable, "-c",
                                  program, local, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline()
    for index in range(60):
        with open(remote / "file", "x") as file:
            time.sleep(index % 10 / 4000)
            os.fchown(file.fileno(), 1002, 1002)
            link_count = os.fstat(file.fileno()).st_nlink
            # Follows the mutation in progress, which holds the directory's lock.
            (local / "absent").unlink(missing_ok=True)
            assert os.fstat(file.fileno()).st_nlink == link_count
        (remote / "file").unlink(missing_ok=True)
    process.communicate()
    assert process.returncode == 0


@pytest.mark.parametrize("prefix", [(), (*AS_USER, "--clear-groups", "--inh-caps=+fowner",
                                         "--ambient-caps=+fowner")], ids=["root", "user"])
def test_capability_overrides_the_sticky_bit(paths, prefix):
    program = """
import os
os.rename("file", "renamed")
os.rename("renamed", "replaced")
os.unlink("replaced")
os.rename("directory", "moved")
os.rmdir("moved")
"""
    create_sticky_directory(paths[1])
    for uid in (0, 1002):
        for name in ("file", "replaced", "directory"):
            (paths[1] / name).mkdir() if name == "directory" else (paths[1] / name).touch()
            (paths[0] / name).stat()
            os.chown(paths[1] / name, uid, uid)
        subprocess.run([*IN_CONTAINER, *prefix, sys.executable, "-c", program], cwd=paths[0],
                       check=True)
    assert os.listdir(paths[1]) == []


@pytest.mark.parametrize("prefix, is_set_before_open, expected_bits", [
    (WITHOUT_CAPABILITIES, False, 0), (WITHOUT_CAPABILITIES, True, 0), ((), True, stat.S_ISUID)])
def test_set_user_id_needs_a_capability(cluster, paths, prefix, is_set_before_open, expected_bits):
    paths[1].touch()
    for statement in ("os.ftruncate(descriptor, 1)", "os.posix_fallocate(descriptor, 0, 2)",
                      "os.write(descriptor, b'x')"):
        paths[1].chmod(0o4755 if is_set_before_open else 0o755)
        assert run_after_change(cluster, prefix, paths[0], statement,
                                lambda: paths[1].chmod(0o4755), os.O_WRONLY) == 0
        assert paths[1].stat().st_mode & stat.S_ISUID == expected_bits, statement
