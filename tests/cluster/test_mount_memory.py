"""A mount stays within mount.memory_limit."""

import mmap
import os
import re
import resource
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import ARENAFS

KIB = 1 << 10
MIB = 1 << 20
MEMORY_LIMIT = 512 * MIB

pytestmark = pytest.mark.skipif(re.search(rb"__[at]san_init", ARENAFS.read_bytes()) is not None,
                                reason="a sanitizer multiplies the resident size")


def get_peak_resident_size(cluster, name):
    status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) * KIB


def test_read_of_short_slices_between_holes(cluster):
    expected = bytearray(MIB)
    with open(cluster.get_mount_path(0) / "strided", "wb", 0) as file:
        file.truncate(len(expected))
        for offset in range(0, len(expected), 64):
            expected[offset:offset + 48] = os.urandom(48)
            os.pwrite(file.fileno(), expected[offset:offset + 48], offset)
    descriptor = os.open(cluster.get_mount_path(1) / "strided", os.O_RDONLY | os.O_DIRECT)
    with open(descriptor, "rb", 0) as file, mmap.mmap(-1, len(expected)) as buffer:
        assert file.readinto(buffer) == len(expected)
        assert buffer[:] == expected
    assert get_peak_resident_size(cluster, "mount-1") < MEMORY_LIMIT


def test_hot_reads_then_many_dirty_files(cluster):
    """The chunk cache fills the memory that the write logs then need."""
    data = os.urandom(40 * MIB)
    for index in range(7):
        (cluster.get_mount_path(0) / f"plate.{index}").write_bytes(data)
    for index in 3 * list(range(7)):
        is_intact = (cluster.get_mount_path(1) / f"plate.{index}").read_bytes() == data
        assert is_intact
    assert get_peak_resident_size(cluster, "mount-1") > 3 * MEMORY_LIMIT // 8
    with ExitStack() as stack:
        files = [stack.enter_context(open(cluster.get_mount_path(1) / f"part.{index}", "wb", 0))
                 for index in range(500)]
        for file in files:
            file.write(data[:400 * KIB])
    assert get_peak_resident_size(cluster, "mount-1") < MEMORY_LIMIT


def test_idle_handles_after_one_read_each(cluster):
    handle_count = 900
    data = os.urandom(2 * MIB)
    (cluster.get_mount_path(0) / "texture").write_bytes(data)
    assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > handle_count
    with ExitStack() as stack, mmap.mmap(-1, 900 * KIB) as buffer:
        for _ in range(handle_count):
            descriptor = os.open(cluster.get_mount_path(1) / "texture", os.O_RDONLY | os.O_DIRECT)
            stack.callback(os.close, descriptor)
            assert os.readv(descriptor, [buffer]) == len(buffer)
            assert buffer[:] == data[:len(buffer)]
    assert get_peak_resident_size(cluster, "mount-1") < MEMORY_LIMIT
