"""fallocate reserves nothing, but fails for a range that could not be written now."""

import errno
import os

import pytest

MIB = 1 << 20


def expect_failure(file, length, error_number):
    size = os.fstat(file.fileno()).st_size
    with pytest.raises(OSError) as error:
        os.posix_fallocate(file.fileno(), 0, length)
    assert error.value.errno == error_number
    assert os.fstat(file.fileno()).st_size == size


def test_range_beyond_the_free_space(cluster):
    volume = os.statvfs(cluster.get_mount_path(0))
    free_size = volume.f_bavail * volume.f_frsize
    with open(cluster.get_mount_path(0) / "cache", "wb", 0) as file:
        expect_failure(file, free_size + MIB, errno.ENOSPC)
        os.posix_fallocate(file.fileno(), 0, free_size // 2)
        assert file.write(b"data") == 4


def test_only_holes_count_against_a_quota(cluster):
    directory = cluster.get_mount_path(0) / "shot"
    directory.mkdir()
    cluster.run_command("quota", "set", directory, "--bytes", "4M")
    with open(directory / "cache", "wb", 0) as file:
        file.write(bytes(3 * MIB))
        os.posix_fallocate(file.fileno(), 0, 3 * MIB + MIB // 2)
        expect_failure(file, 5 * MIB, errno.EDQUOT)
