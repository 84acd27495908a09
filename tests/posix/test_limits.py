"""Each limit of docs/posix.md: the largest value works, and the next one gives its errno."""

import errno
import fcntl
import os
import stat

import pytest

from system_calls import (KIB, allocate_range, control_lock, expect_errno, open_descriptor,
                          requires_root)

MAX_FILE_SIZE = 1 << 62
MAX_LINK_COUNT = 65_000
MAX_LOCK_COUNT = 10_000
FALLOC_FL_COLLAPSE_RANGE = 8


def test_name_is_up_to_255_arbitrary_bytes(paths):
    first, second = (bytes(path.parent) + b"/" for path in paths)
    name = bytes(range(1, 256)).replace(b"/", b".")
    os.mknod(first + name)
    assert os.listdir(second) == [name]
    for create_entry in [os.stat, os.mkdir, os.mknod, lambda path: os.symlink("x", path),
                         lambda path: os.link(first + name, path),
                         lambda path: os.rename(first + name, path)]:
        with expect_errno(errno.ENAMETOOLONG):
            create_entry(first + name + b"x")


def test_path_and_symlink_target_are_up_to_4095_bytes(paths):
    paths[0].symlink_to("x" * 4095)
    assert os.readlink(paths[1]) == "x" * 4095
    with expect_errno(errno.ENAMETOOLONG):
        paths[0].with_name("other").symlink_to("x" * 4096)
    path = str(paths[1].parent).ljust(4095, "/")
    assert os.path.isdir(path)
    with expect_errno(errno.ENAMETOOLONG):
        os.stat(path + "/")


def test_file_size_limit(paths):
    with open_descriptor(paths[0], os.O_CREAT | os.O_RDWR) as descriptor:
        assert os.pwrite(descriptor, b"x", MAX_FILE_SIZE - 1) == 1
        for grow_file in [lambda: os.pwrite(descriptor, b"x", MAX_FILE_SIZE),
                          lambda: os.ftruncate(descriptor, MAX_FILE_SIZE + 1),
                          lambda: allocate_range(descriptor, 0, MAX_FILE_SIZE, 1),
                          lambda: os.copy_file_range(descriptor, descriptor, 1, 0, MAX_FILE_SIZE)]:
            with expect_errno(errno.EFBIG):
                grow_file()
    with open_descriptor(paths[1], os.O_RDONLY) as descriptor:
        assert os.pread(descriptor, 9, MAX_FILE_SIZE - 2) == b"\0x"


def test_extended_attribute_limits(paths):
    paths[0].touch()
    name = "user.".ljust(255, "x")
    os.setxattr(paths[0], name, bytes(64 * KIB))
    assert os.getxattr(paths[1], name) == bytes(64 * KIB)
    with expect_errno(errno.ERANGE):
        os.setxattr(paths[0], name + "x", b"")
    with expect_errno(errno.E2BIG):
        os.setxattr(paths[0], name, bytes(64 * KIB + 1))
    for name in ("user.a", "user.b"):
        os.setxattr(paths[0], name, bytes(64 * KIB))
    free_size = 64 * KIB - 255 - 3 * len("user.c")
    os.setxattr(paths[0], "user.c", bytes(free_size))
    with expect_errno(errno.ENOSPC):
        os.setxattr(paths[0], "user.c", bytes(free_size + 1))


def test_extended_attribute_names_fit_in_one_listing(paths):
    paths[0].touch()
    for index in range(256):
        os.setxattr(paths[0], f"user.{index:0250}", b"")
    assert len(os.listxattr(paths[1])) == 256
    with expect_errno(errno.ENOSPC):
        os.setxattr(paths[0], "user.x", b"")


@pytest.mark.long
def test_link_count_limit(paths):
    paths[0].touch()
    for index in range(1, MAX_LINK_COUNT):
        os.link(paths[0], paths[0].with_name(str(index)))
    assert paths[1].stat().st_nlink == MAX_LINK_COUNT
    with expect_errno(errno.EMLINK):
        os.link(paths[1], paths[1].with_name("link"))


@pytest.mark.long
def test_lock_count_limit(paths):
    with open(paths[0], "w") as file:
        for index in range(MAX_LOCK_COUNT):
            control_lock(file, fcntl.F_SETLK, fcntl.F_WRLCK, 4 * index, 3)
        with expect_errno(errno.ENOLCK):
            control_lock(file, fcntl.F_SETLK, fcntl.F_WRLCK, 4 * MAX_LOCK_COUNT, 1)
        with expect_errno(errno.ENOLCK):
            control_lock(file, fcntl.F_SETLK, fcntl.F_UNLCK, 1, 1)


def test_timestamps_span_64_bit_seconds(paths):
    paths[0].touch()
    times = (-(1 << 62) * 10**9 + 1, (1 << 62) * 10**9 + 999_999_999)
    os.utime(paths[0], ns=times)
    status = paths[1].stat()
    assert (status.st_atime_ns, status.st_mtime_ns) == times


@requires_root
def test_device_node_is_stored_and_cannot_be_opened(paths):
    device = os.makedev(4095, (1 << 20) - 1)
    os.mknod(paths[0], stat.S_IFCHR | 0o600, device)
    assert paths[1].stat().st_rdev == device
    with expect_errno(errno.EACCES):
        open(paths[1])


@requires_root
def test_unsupported_flags(paths):
    with open_descriptor(paths[0], os.O_CREAT | os.O_RDWR) as descriptor:
        with expect_errno(errno.EOPNOTSUPP):
            allocate_range(descriptor, FALLOC_FL_COLLAPSE_RANGE, 0, 4 * KIB)
