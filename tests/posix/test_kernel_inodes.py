"""B changes a size, a mode or an owner, and the kernel of A still holds the old one."""

import ctypes
import errno
import fcntl
import os
import signal
import stat
import subprocess
import sys

import pytest

from harness import wait_until
from system_calls import (ACCESS_ACL_NAME, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER, ACL_USER,
                          ACL_USER_OBJ, MIB, PAGE_SIZE, UNPRIVILEGED_ID, allocate_range, call_libc,
                          encode_acl, expect_errno, map_shared, open_descriptor, requires_root,
                          switch_user)

ROUND_COUNT = 300
RWF_NOAPPEND = 0x20
STATUS_LOOP = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_PATH)
print(flush=True)
while True:
    os.fstat(descriptor)
"""
RESIZE_LOOP = """
import itertools, os, sys
local, remote = (os.open(path, os.O_RDWR) for path in sys.argv[1:])
for size in itertools.count():
    os.ftruncate(remote, size)
    os.lseek(local, 0, os.SEEK_END)
"""


def start_status_loops(cluster, path):
    """Each reply to these processes makes the kernel discard the other replies in flight."""
    for _ in range(4):
        cluster.start_child(sys.executable, "-c", STATUS_LOOP, path,
                            stdout=subprocess.PIPE).stdout.readline()


def switch_to_unprivileged_user():
    return switch_user(UNPRIVILEGED_ID, [UNPRIVILEGED_ID])


def check_access_after_each_chmod(descriptor, remote_path, round_count, check_count):
    for index in range(round_count):
        is_readable = index % 2 == 0
        remote_path.chmod(0o444 if is_readable else 0)
        with switch_to_unprivileged_user():
            for _ in range(check_count):
                assert os.access(f"/proc/self/fd/{descriptor}", os.R_OK,
                                 effective_ids=True) == is_readable


@pytest.mark.parametrize("is_detached", [False, True])
def test_seek_finds_the_new_end_beside_other_readers(cluster, paths, is_detached):
    """The daemon reaches a detached mount as an unprivileged one does: through /proc/PID/fd."""
    with open_descriptor(paths[0], os.O_CREAT | os.O_WRONLY) as descriptor:
        start_status_loops(cluster, paths[0])
        if is_detached:
            subprocess.run(["fusermount3", "-uz", paths[0].parent], check=True)
        for index in range(ROUND_COUNT):
            size = index * 7919 % 10_000
            os.truncate(paths[1], size)
            assert os.lseek(descriptor, 0, os.SEEK_END) == size


@requires_root
@pytest.mark.parametrize("create_inode", [os.mknod, os.mkdir])
def test_permission_check_uses_the_new_mode_beside_other_readers(cluster, paths, create_inode):
    create_inode(paths[0])
    with open_descriptor(paths[0], os.O_PATH) as descriptor:
        start_status_loops(cluster, paths[0])
        check_access_after_each_chmod(descriptor, paths[1], ROUND_COUNT, check_count=1)


@requires_root
@pytest.mark.parametrize("statement", [
    "os.utime(path)", "os.link(path, path + '2'); os.unlink(path + '2')"])
def test_late_reply_to_a_mutation_does_not_restore_the_old_mode(cluster, paths, statement):
    """The caller of `statement` wakes late, because it cannot preempt the others on its CPU."""
    with open_descriptor(paths[0], os.O_CREAT) as descriptor:
        for body in ["pass"] * 3 + [statement]:
            script = f"import os; path = '{paths[0]}'; print(flush=True)\nwhile True: {body}"
            child = cluster.start_child(sys.executable, "-c", script, stdout=subprocess.PIPE)
            child.stdout.readline()
            os.sched_setaffinity(child.pid, [max(os.sched_getaffinity(0))])
            os.sched_setscheduler(child.pid, os.SCHED_BATCH, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, child.pid, 10)
        check_access_after_each_chmod(descriptor, paths[1], round_count=30, check_count=500)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_daemon_exits_during_refreshes(cluster, paths, signal_number):
    for _ in range(5):
        paths[0].write_bytes(b"")
        loops = [cluster.start_child(sys.executable, "-c", RESIZE_LOOP, *paths,
                                     stderr=subprocess.DEVNULL) for _ in range(3)]
        wait_until(lambda: paths[1].stat().st_size > 20, "the file was resized")
        cluster.kill("mount-0", signal_number=signal_number)
        for loop in loops:
            wait_until(lambda: loop.poll() == 1, "lseek failed")
        cluster.start()


def test_copy_continues_to_the_new_end(paths):
    paths[1].write_bytes(b"old")
    data = os.urandom(10_000)
    with open_descriptor(paths[0], os.O_RDONLY) as source, open_descriptor(
            paths[0].with_name("copy"), os.O_CREAT | os.O_WRONLY) as target:
        paths[1].write_bytes(data)
        while os.copy_file_range(source, target, MIB) > 0:
            pass
    assert paths[1].with_name("copy").read_bytes() == data


@requires_root
@pytest.mark.parametrize("remote_data", [b"", b"longer data"])
def test_append_flag_of_one_call_uses_the_new_end(paths, remote_data):
    paths[1].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        paths[1].write_bytes(remote_data)
        for data in (b"a", b"b"):
            os.pwritev(descriptor, [data], 0, os.RWF_APPEND)
    assert paths[1].read_bytes() == remote_data + b"ab"


@requires_root
@pytest.mark.parametrize("open_flags, write_flags", [(0, 0), (os.O_APPEND, RWF_NOAPPEND)])
def test_write_at_the_old_end_is_no_append(paths, open_flags, write_flags):
    paths[1].write_bytes(b"old")
    with open_descriptor(paths[0], os.O_WRONLY | open_flags) as descriptor:
        paths[1].write_bytes(b"new data")
        try:
            os.pwritev(descriptor, [b"_"], 3, write_flags)
        except OSError as error:
            assert write_flags and error.errno == errno.EOPNOTSUPP
            pytest.skip("RWF_NOAPPEND needs Linux 6.9")
    assert paths[1].read_bytes() == b"new_data"


@requires_root
@pytest.mark.parametrize("change_inode, expected_errno", [
    (lambda descriptor: os.fchmod(descriptor, 0o4777), errno.EPERM),
    (lambda descriptor: os.fchown(descriptor, UNPRIVILEGED_ID, UNPRIVILEGED_ID), errno.EPERM),
    (lambda descriptor: os.utime(descriptor, (1, 1)), errno.EPERM),
    (os.utime, errno.EACCES),
    (lambda descriptor: os.setxattr(descriptor, ACCESS_ACL_NAME, encode_acl(
        [(tag, 7, -1) for tag in (ACL_USER_OBJ, ACL_GROUP_OBJ, ACL_OTHER)])), errno.EPERM)])
def test_previous_owner_cannot_change_an_open_inode(mounts, change_inode, expected_errno):
    for create_inode in (os.mknod, os.mkdir):
        local_path, remote_path = (mount_path / create_inode.__name__ for mount_path in mounts)
        create_inode(remote_path, 0o755)
        os.chown(remote_path, UNPRIVILEGED_ID, 0)
        with open_descriptor(local_path, os.O_RDONLY) as descriptor:
            os.chown(remote_path, 0, 0)
            change_time = remote_path.stat().st_ctime_ns
            with switch_to_unprivileged_user(), expect_errno(expected_errno):
                change_inode(descriptor)
        assert remote_path.stat().st_ctime_ns == change_time


@requires_root
def test_chmod_of_an_open_file_uses_the_new_group(paths):
    paths[1].touch()
    os.chown(paths[1], UNPRIVILEGED_ID, UNPRIVILEGED_ID)
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        os.chown(paths[1], -1, 0)
        with switch_to_unprivileged_user():
            os.fchmod(descriptor, 0o2755)
    assert stat.S_IMODE(paths[1].stat().st_mode) == 0o755


@requires_root
@pytest.mark.parametrize("change_data", [
    lambda descriptor: os.write(descriptor, b"x"),
    lambda descriptor: os.ftruncate(descriptor, 1),
    lambda descriptor: allocate_range(descriptor, 0, 0, 100),
    lambda descriptor: os.copy_file_range(descriptor, descriptor, 1, 0, 1)])
def test_change_of_data_clears_set_user_id_of_another_mount(paths, change_data):
    paths[1].write_text("program")
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        for is_mode_cached in (False, True):
            paths[1].chmod(0o6755)
            if is_mode_cached:
                os.fstat(descriptor)
            with switch_to_unprivileged_user():
                change_data(descriptor)
            assert stat.S_IMODE(os.fstat(descriptor).st_mode) == 0o755
            os.fsync(descriptor)
            assert stat.S_IMODE(paths[1].stat().st_mode) == 0o755


@requires_root
def test_mapping_reaches_the_new_end_after_a_lock(paths):
    paths[1].write_bytes(b"a" * PAGE_SIZE)
    with open_descriptor(paths[0], os.O_RDWR) as descriptor, open(
            os.memfd_create("copy"), "r+b", 0) as copy:
        address = map_shared(descriptor, 2 * PAGE_SIZE)
        try:
            assert ctypes.string_at(address, 1) == b"a"
            paths[1].write_bytes(b"b" * 2 * PAGE_SIZE)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            # A system call gives EFAULT where a load would raise SIGBUS.
            copy.write((ctypes.c_char * 1).from_address(address.value + PAGE_SIZE))
            assert os.pread(copy.fileno(), 1, 0) == b"b"
        finally:
            call_libc("munmap", address, ctypes.c_size_t(2 * PAGE_SIZE))


@pytest.mark.parametrize("create_inode", [os.mknod, os.mkdir])
def test_acl_of_an_open_inode_is_never_stale(paths, create_inode):
    def set_remote_acl(uid):
        acl = encode_acl([(ACL_USER_OBJ, 7, -1), (ACL_USER, 7, uid), (ACL_GROUP_OBJ, 7, -1),
                          (ACL_MASK, 7, -1), (ACL_OTHER, 7, -1)])
        os.setxattr(paths[1], ACCESS_ACL_NAME, acl)
        return acl

    create_inode(paths[1])
    # The permission check of the open caches the ACL, unless the caller is the owner.
    if os.geteuid() == 0:
        os.chown(paths[1], UNPRIVILEGED_ID, -1)
    set_remote_acl(1)
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        for uid in (2, 3):
            assert set_remote_acl(uid) == os.getxattr(descriptor, ACCESS_ACL_NAME)
