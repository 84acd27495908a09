"""The translation between system calls and the client: flags, node types and shutdown."""

import errno
import os
import signal
import stat
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from harness import list_mount_points, wait_until
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE, MIB,
                          RENAME_EXCHANGE, RENAME_NOREPLACE, allocate_range, expect_errno,
                          rename_with_flags, run_in_parallel)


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
    with expect_errno(errno.EEXIST):
        rename_with_flags(other_path, paths[0], RENAME_NOREPLACE)
    rename_with_flags(other_path, paths[0], RENAME_EXCHANGE)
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

    assert run_in_parallel(create_and_remove, paths) == [300, 300]


def test_append_ignores_the_size_that_the_kernel_cached(paths):
    with open(paths[0], "ab", 0) as first, open(paths[1], "ab", 0) as second:
        for file, data in [(first, b"a"), (second, b"bb"), (first, b"c"), (second, b"d")]:
            file.write(data)
    assert [path.read_bytes() for path in paths] == [b"abbcd"] * 2


def test_holes_and_range_copies(paths):
    data = os.urandom(3 * MIB)
    with open(paths[0], "w+b", 0) as file, open(paths[0].with_name("copy"), "wb") as copy:
        file.write(data)
        allocate_range(file.fileno(), FALLOC_FL_KEEP_SIZE, 0, 9 * MIB)
        allocate_range(file.fileno(), FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, MIB, MIB)
        allocate_range(file.fileno(), FALLOC_FL_ZERO_RANGE, 3 * MIB - 1, 2)
        allocate_range(file.fileno(), 0, 0, 4 * MIB)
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


def test_sigterm_commits_open_files_and_unmounts(cluster, paths):
    descriptor = os.open(paths[0], os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"frame")
    cluster.kill("mount-0", signal_number=signal.SIGTERM)
    with expect_errno(errno.ENOTCONN):
        os.close(descriptor)
    assert list_mount_points(cluster.directory) == [paths[1].parent]
    assert paths[1].read_bytes() == b"frame"


def test_sigterm_on_a_thread_with_its_own_descriptors_ends_the_process(cluster):
    """kill() with a thread's id signals the process, and prefers that thread."""
    pid = cluster.get_pid("mount-0")
    # Such a thread holds the clone of the mount. Its descriptor 0 is no standard input.
    thread_ids = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError):
            if os.readlink(path / "fd/0") == "/":
                thread_ids.append(int(path.name))
    if not thread_ids:
        pytest.skip("the daemon has no clone of its mount")
    os.kill(thread_ids[0], signal.SIGTERM)
    wait_until(lambda: not cluster.is_running("mount-0"), "mount-0 exited")
    assert cluster.get_member("mount-0")["state"] == "left"


def test_unmount_ends_the_process(cluster):
    subprocess.run(["fusermount3", "-u", cluster.get_mount_path(0)], check=True)
    wait_until(lambda: not cluster.is_running("mount-0"), "mount-0 exited")
    assert cluster.get_member("mount-0")["state"] == "left"
