"""Writes through io_uring and Linux AIO, while the kernel's size of the file is stale."""

import errno
import os

import pytest

from asynchronous_io import is_io_uring_available, write_with_aio, write_with_io_uring
from system_calls import allocate_range, expect_errno, open_descriptor, requires_root

requires_io_uring = pytest.mark.skipif(not is_io_uring_available(), reason="io_uring is disabled")
pytestmark = [requires_root,
              pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)]


def write_with_unreadable_entry(descriptor, data, offset, flags):
    try:
        write_with_io_uring(descriptor, data, offset, flags, unmaps_entry=True)
    except InterruptedError:
        write_with_io_uring(descriptor, data, offset, flags, unmaps_entry=True)


@pytest.mark.parametrize("flags, expected", [(0, b"aabb"), (os.RWF_APPEND, b"bbbbaa")])
@pytest.mark.parametrize("write_data", [
    write_with_aio, pytest.param(write_with_io_uring, marks=requires_io_uring),
    pytest.param(write_with_unreadable_entry, marks=requires_io_uring)])
def test_write_at_a_stale_size(paths, write_data, flags, expected):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT) as descriptor:
        paths[1].write_bytes(b"bbbb")
        write_data(descriptor, b"aa", 0, flags)
    assert paths[1].read_bytes() == expected


def test_failed_write_does_not_truncate(paths):
    with open_descriptor(paths[0], os.O_WRONLY | os.O_CREAT | os.O_DIRECT) as descriptor:
        allocate_range(descriptor, 0, 0, 1)
        paths[1].write_bytes(b"bbbb")
        with expect_errno(errno.EFAULT):
            write_with_aio(descriptor, None, 100)
        assert paths[1].read_bytes() == b"bbbb"
        os.ftruncate(descriptor, 1)
    assert paths[1].read_bytes() == b"b"
