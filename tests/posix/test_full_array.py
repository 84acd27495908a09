"""No call builds on data that a full array has dropped before a program has received the error."""

import ctypes
import errno
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import wait_until
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, KIB, LIBC, allocate_range,
                          call_libc, expect_errno, map_shared, open_descriptor)

RECORD_SIZE = 512 * KIB
RELEASE_DELAY_SECONDS = 0.2
OLD_RECORD, LIVE_RECORD = b"o" * RECORD_SIZE, b"l" * RECORD_SIZE

pytestmark = [pytest.mark.cluster_flags(mounts=1, size="16M"),
              pytest.mark.parametrize("kernel_features", ["native", "baseline"], indirect=True)]


@pytest.fixture
def path(paths: list[Path]) -> Path:
    """A file with two records, on an array without the space for another one."""
    paths[0].write_bytes(OLD_RECORD + LIVE_RECORD)
    volume = os.statvfs(paths[0])
    paths[0].with_name("filler").write_bytes(bytes(volume.f_bavail * volume.f_frsize - 128 * KIB))
    return paths[0]


@pytest.fixture
def descriptor(path: Path) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDWR)
    yield descriptor
    LIBC.close(descriptor)


def exhaust_space(path: Path) -> None:
    for block_size in (64 * KIB, 4000):
        subprocess.run(["dd", "if=/dev/zero", f"of={path}.{block_size}", f"bs={block_size}",
                        "oflag=dsync"], capture_output=True)


def move_record(address: ctypes.c_void_p) -> None:
    ctypes.memmove(address, LIVE_RECORD, RECORD_SIZE)
    call_libc("munmap", address, ctypes.c_size_t(RECORD_SIZE))


def drop_stores(path: Path, descriptor: int) -> None:
    exhaust_space(path)
    move_record(map_shared(descriptor, RECORD_SIZE))


def drop_write(path: Path, descriptor: int) -> None:
    assert os.pwrite(descriptor, LIVE_RECORD, 0) == RECORD_SIZE
    with open_descriptor(path, os.O_RDONLY) as reader, expect_errno(errno.ENOSPC):
        os.fsync(reader)


def punch_record(descriptor: int) -> None:
    allocate_range(descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, RECORD_SIZE, RECORD_SIZE)


def test_truncation_fails_once_after_dropped_stores(path: Path, descriptor: int) -> None:
    drop_stores(path, descriptor)
    with expect_errno(errno.ENOSPC):
        os.ftruncate(descriptor, RECORD_SIZE)
    assert path.stat().st_size == 2 * RECORD_SIZE
    os.ftruncate(descriptor, RECORD_SIZE)


def test_truncation_fails_once_without_a_descriptor(path: Path) -> None:
    with open_descriptor(path, os.O_RDWR) as descriptor:
        address = map_shared(descriptor, RECORD_SIZE)
    exhaust_space(path)
    move_record(address)
    # The release of the handle is asynchronous.
    time.sleep(RELEASE_DELAY_SECONDS)
    with expect_errno(errno.ENOSPC):
        os.truncate(path, RECORD_SIZE)
    assert path.stat().st_size == 2 * RECORD_SIZE
    os.truncate(path, 0)


def test_later_write_does_not_hide_dropped_stores(path: Path, descriptor: int) -> None:
    drop_stores(path, descriptor)
    path.with_name("filler").unlink()
    path.with_name("frame").write_bytes(b"good frame")
    # The kernel returns the error of the writeback to the first close of any descriptor.
    LIBC.close(os.open(path, os.O_WRONLY))
    with open(path, "ab") as file:
        file.write(b"trailer")
    with expect_errno(errno.ENOSPC):
        path.rename(path.with_name("frame"))


def test_hole_punch_fails_once_after_the_close_of_a_duplicate(path: Path, descriptor: int) -> None:
    drop_write(path, descriptor)
    duplicate = os.dup(descriptor)
    # The kernel discards the result of this close.
    os.close(os.dup2(0, duplicate))
    with expect_errno(errno.ENOSPC):
        punch_record(descriptor)
    punch_record(descriptor)


def test_no_close_reports_the_loss(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    drop_write(path, descriptor)
    subprocess.run(["true"], check=True)
    # The exit of a process would discard this result.
    with expect_errno(errno.ENOSPC):
        os.close(descriptor)
    with expect_errno(errno.ENOSPC):
        path.rename(path.with_name("complete"))
    # The release of the handle is asynchronous.
    wait_until(lambda: subprocess.run(["truncate", "-s", "+0", path]).returncode == 0,
               "the contents were accepted")
    path.rename(path.with_name("failed"))


def test_each_handle_gets_its_own_report(path: Path, descriptor: int) -> None:
    other_descriptor = os.open(path, os.O_RDWR)
    try:
        drop_write(path, descriptor)
        with expect_errno(errno.ENOSPC):
            os.fsync(other_descriptor)
        for _ in range(2):
            with expect_errno(errno.ENOSPC):
                os.truncate(path, RECORD_SIZE)
        with expect_errno(errno.ENOSPC):
            punch_record(descriptor)
        punch_record(descriptor)
    finally:
        LIBC.close(other_descriptor)


def test_fsync_reports_dropped_stores(path: Path, descriptor: int) -> None:
    address = map_shared(descriptor, RECORD_SIZE)
    ctypes.memmove(address, LIVE_RECORD, RECORD_SIZE)
    # The kernel fails the first call without a request.
    results = [LIBC.fsync(descriptor) for _ in range(2)]
    call_libc("munmap", address, ctypes.c_size_t(RECORD_SIZE))
    assert results == [-1, -1]
    with pytest.raises(OSError):
        path.rename(path.with_name("filler"))
    punch_record(descriptor)
    os.ftruncate(descriptor, RECORD_SIZE)


@pytest.mark.parametrize("drop_data", [drop_write, drop_stores])
def test_failed_handle_returns_no_data_but_empties_the_file(
        path: Path, descriptor: int, drop_data: Callable[[Path, int], None]) -> None:
    drop_data(path, descriptor)
    with open(path.with_name("copy"), "wb") as target, pytest.raises(OSError):
        os.copy_file_range(descriptor, target.fileno(), RECORD_SIZE, 0, 0)
    with pytest.raises(OSError):
        os.lseek(descriptor, 0, os.SEEK_HOLE)
    os.ftruncate(descriptor, 0)
