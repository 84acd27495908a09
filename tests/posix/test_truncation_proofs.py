"""The daemon's handling of security.capability does not change the result of any call."""

import errno
import os
import struct
from pathlib import Path

import pytest

from case_calls import try_call
from system_calls import LIBC, open_descriptor, repeat_in_background, requires_root

pytestmark = [requires_root,
              pytest.mark.parametrize("kernel_features", ["native", "baseline"], indirect=True)]

NAME = "security.capability"
NO_ATTRIBUTE = os.strerror(errno.ENODATA)
CREATE_FLAGS = os.O_WRONLY | os.O_CREAT


def test_attribute_stays_absent_beside_truncations(paths: list[Path]) -> None:
    with open_descriptor(paths[0], CREATE_FLAGS) as descriptor:
        with repeat_in_background(lambda _: try_call(os.getxattr, descriptor, NAME)) as outcomes:
            size = 0
            while size < 100 or not outcomes:
                size += 1
                os.ftruncate(descriptor, size)
                assert paths[1].stat().st_size == size
        assert set(outcomes) == {NO_ATTRIBUTE}
        assert LIBC.fgetxattr(descriptor, NAME.encode(), None, 0) == -1
        assert try_call(os.removexattr, descriptor, NAME) == NO_ATTRIBUTE


def test_truncation_removes_stored_attribute(paths: list[Path]) -> None:
    value = struct.pack("5I", 0x2000000, 1, 0, 0, 0)
    with open_descriptor(paths[0], CREATE_FLAGS) as descriptor:
        os.ftruncate(descriptor, 1)
        os.setxattr(paths[1], NAME, value)
        assert os.getxattr(descriptor, NAME) == value
        os.ftruncate(descriptor, 2)
    assert os.listxattr(paths[1]) == []


def test_other_calls_that_remove_attribute_take_effect(paths: list[Path]) -> None:
    source_path = paths[0].with_name("source")
    source_path.write_bytes(b"data")
    with (open_descriptor(paths[0], CREATE_FLAGS) as descriptor,
          open_descriptor(source_path, os.O_RDONLY) as source):
        os.posix_fallocate(descriptor, 0, 6)
        assert os.copy_file_range(source, descriptor, 4) == 4
        os.fsync(descriptor)
        change_time = paths[1].stat().st_ctime_ns
        os.fchown(descriptor, -1, -1)
        assert paths[1].stat().st_ctime_ns > change_time
        os.fchown(descriptor, 1, 1)
    assert paths[1].stat().st_uid == 1
    assert paths[1].read_bytes() == b"data\0\0"
