"""The translation between system calls and the client: flags, locks, permissions and shutdown."""

import ctypes
import errno
import fcntl
import mmap
import os
import signal
import stat
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import TIMEOUT_SECONDS, list_mount_points, wait_until

MIB = 1 << 20
UNPRIVILEGED_ID = 4321
AT_FDCWD = -100
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE = 1, 2, 16
LIBC = ctypes.CDLL(None, use_errno=True)

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="changes the user ID")


@pytest.fixture
def paths(cluster):
    """The path of one new file on each of two mounts."""
    return [mount_path / "file" for mount_path in cluster.get_mount_paths()]


@contextmanager
def expect_errno(expected):
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno == expected


def call_libc(name, *arguments):
    if getattr(LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), name)


def run_unprivileged(*command):
    return subprocess.run(command, user=UNPRIVILEGED_ID, group=UNPRIVILEGED_ID, extra_groups=[],
                          capture_output=True, timeout=TIMEOUT_SECONDS).returncode


def try_lock(lock_function, file):
    try:
        lock_function(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def test_node_types_and_timestamps(paths):
    first, second = (path.parent for path in paths)
    os.mkfifo(first / "fifo")
    os.mknod(first / "socket", stat.S_IFSOCK | 0o600)
    os.symlink("x" * 4095, first / "symlink")
    os.utime(first / "fifo", ns=(-1, 1_234_567_890_123_456_789))
    status = (second / "fifo").stat()
    assert (status.st_atime_ns, status.st_mtime_ns) == (-1, 1_234_567_890_123_456_789)
    assert stat.S_ISFIFO(status.st_mode) and (second / "socket").is_socket()
    assert os.readlink(second / "symlink") == "x" * 4095
    assert (second / "symlink").lstat().st_mode == stat.S_IFLNK | 0o777
    assert os.statvfs(second).f_namemax == 255
    with expect_errno(errno.ENAMETOOLONG):
        os.stat(second / ("x" * 256))


def test_rename_flags(paths):
    other_path = paths[0].with_name("other")
    paths[0].write_text("file")
    other_path.write_text("other")
    arguments = AT_FDCWD, bytes(other_path), AT_FDCWD, bytes(paths[0])
    with expect_errno(errno.EEXIST):
        call_libc("renameat2", *arguments, RENAME_NOREPLACE)
    call_libc("renameat2", *arguments, RENAME_EXCHANGE)
    assert paths[1].read_text() == "other"


def test_listing_spans_replies(paths):
    names = sorted(f"{index:0200}" for index in range(1500))
    for name in names:
        os.mkfifo(paths[0].with_name(name))
    listing = subprocess.check_output(["ls", "-f", paths[1].parent], text=True)
    assert sorted(listing.split()) == [".", "..", *names]


def test_racing_creates_all_succeed(paths):
    def create_and_remove(path):
        for index in range(300):
            os.close(os.open(path, os.O_CREAT | os.O_WRONLY | os.O_TRUNC))
            try:
                path.unlink()
            except FileNotFoundError:
                pass
        return index + 1

    with ThreadPoolExecutor() as executor:
        assert list(executor.map(create_and_remove, paths)) == [300, 300]


def test_append_ignores_the_size_that_the_kernel_cached(paths):
    with open(paths[0], "ab", 0) as first, open(paths[1], "ab", 0) as second:
        for file, data in [(first, b"a"), (second, b"bb"), (first, b"c"), (second, b"d")]:
            file.write(data)
    assert [path.read_bytes() for path in paths] == [b"abbcd"] * 2


def test_synchronous_write_is_visible_before_close(paths):
    descriptor = os.open(paths[0], os.O_CREAT | os.O_WRONLY | os.O_DSYNC)
    os.write(descriptor, b"frame")
    assert paths[1].read_bytes() == b"frame"
    os.close(descriptor)


def test_stores_after_close_are_visible_after_munmap(paths):
    paths[0].write_bytes(bytes(MIB))
    LIBC.mmap.restype = ctypes.c_void_p
    with open(paths[0], "r+b") as file:
        address = LIBC.mmap(None, ctypes.c_size_t(MIB), mmap.PROT_READ | mmap.PROT_WRITE,
                            mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
    ctypes.memset(address, 7, MIB)
    call_libc("munmap", ctypes.c_void_p(address), ctypes.c_size_t(MIB))
    assert paths[1].read_bytes() == bytes([7]) * MIB


def test_holes_and_range_copies(paths):
    data = os.urandom(3 * MIB)
    with open(paths[0], "w+b", 0) as file, open(paths[0].with_name("copy"), "wb") as copy:
        def allocate(mode, offset, length):
            call_libc("fallocate", file.fileno(), mode, ctypes.c_long(offset),
                      ctypes.c_long(length))

        file.write(data)
        allocate(FALLOC_FL_KEEP_SIZE, 0, 9 * MIB)
        allocate(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, MIB, MIB)
        allocate(FALLOC_FL_ZERO_RANGE, 3 * MIB - 1, 2)
        allocate(0, 0, 4 * MIB)
        assert file.seek(0, os.SEEK_HOLE) == MIB
        assert file.seek(MIB, os.SEEK_DATA) == 2 * MIB
        for offset in (3 * MIB, -1):
            with expect_errno(errno.ENXIO):
                os.lseek(file.fileno(), offset, os.SEEK_DATA)
        assert os.copy_file_range(file.fileno(), copy.fileno(), 9 * MIB, 0) == 4 * MIB
    expected = data[:MIB] + bytes(MIB) + data[2 * MIB:-1] + bytes(MIB + 1)
    assert paths[1].read_bytes() == expected
    assert paths[1].with_name("copy").read_bytes() == expected


def test_extended_attributes(paths):
    paths[0].touch()
    value = b"\0" + os.urandom(1000)
    os.setxattr(paths[0], "user.shot", value, os.XATTR_CREATE)
    assert os.getxattr(paths[1], "user.shot") == value
    assert os.listxattr(paths[1]) == ["user.shot"]
    with expect_errno(errno.EEXIST):
        os.setxattr(paths[1], "user.shot", b"", os.XATTR_CREATE)
    with expect_errno(errno.EOPNOTSUPP):
        os.setxattr(paths[1], "unknown.shot", b"")
    os.removexattr(paths[1], "user.shot")
    with expect_errno(errno.ENODATA):
        os.getxattr(paths[0], "user.shot")


@requires_root
def test_acl_of_another_mount_applies_at_once(paths):
    paths[0].touch(0o600)
    for permissions in (0, 4, 0):
        entries = [(1, 6, -1), (2, permissions, UNPRIVILEGED_ID), (4, 0, -1), (16, 4, -1),
                   (32, 0, -1)]
        os.setxattr(paths[0], "system.posix_acl_access",
                    struct.pack("I", 2) + b"".join(struct.pack("HHi", *row) for row in entries))
        assert run_unprivileged("cat", paths[1]) == (0 if permissions else 1)


@requires_root
@pytest.mark.parametrize("script", ['echo >> "$0"', 'echo 1<> "$0"', ': > "$0"',
                                    'truncate -s 1 "$0"'])
def test_unprivileged_write_clears_set_user_id(paths, script):
    paths[0].write_text("program")
    paths[0].chmod(0o6777)
    assert run_unprivileged("sh", "-c", script, paths[0]) == 0
    assert stat.S_IMODE(paths[1].stat().st_mode) == 0o777


def test_closing_any_descriptor_releases_record_locks(paths):
    with open(paths[0], "w") as first, open(paths[1], "w") as second:
        fcntl.lockf(first, fcntl.LOCK_EX, 10, 5)
        query = struct.pack("hhqqi", fcntl.F_WRLCK, 0, 0, 0, 0)
        conflict = struct.unpack("hhqqi", fcntl.fcntl(second, fcntl.F_GETLK, query))
        assert conflict[:4] == (fcntl.F_WRLCK, 0, 5, 10)
        assert not try_lock(fcntl.lockf, second)
        open(paths[0]).close()
        assert try_lock(fcntl.lockf, second)


def test_flock_wait_is_interruptible_and_ends_with_the_holder(paths):
    script = ("import fcntl, signal, sys; file = open(sys.argv[1]); signal.alarm(1);"
              "fcntl.flock(file, fcntl.LOCK_EX)")
    with open(paths[0], "w") as holder:
        fcntl.flock(holder, fcntl.LOCK_SH)
        waiter = subprocess.run([sys.executable, "-c", script, paths[1]], timeout=TIMEOUT_SECONDS)
        assert waiter.returncode == -signal.SIGALRM
    with open(paths[1]) as file:
        wait_until(lambda: try_lock(fcntl.flock, file), "the lock was released")


def test_sigterm_commits_open_files_and_unmounts(cluster, paths):
    descriptor = os.open(paths[0], os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"frame")
    cluster.kill("mount-0", signal_number=signal.SIGTERM)
    with expect_errno(errno.ENOTCONN):
        os.close(descriptor)
    assert list_mount_points(cluster.directory) == [paths[1].parent]
    assert paths[1].read_bytes() == b"frame"


def test_unmount_ends_the_process(cluster):
    subprocess.run(["fusermount3", "-u", cluster.get_mount_path(0)], check=True)
    wait_until(lambda: not cluster.is_running("mount-0"), "mount-0 exited")
    assert cluster.get_member("mount-0")["state"] == "left"
