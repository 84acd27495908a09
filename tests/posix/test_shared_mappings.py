"""The writeback of shared mappings, beside other writers and during faults."""

import ctypes
import errno
import fcntl
import mmap
import os
import sqlite3
import threading
import time
from contextlib import closing, contextmanager, suppress

import pytest

from harness import wait_until
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, LIBC, MIB, PAGE_SIZE,
                          allocate_range, call_libc, expect_errno, map_shared, open_descriptor,
                          requires_root, run_in_parallel)

SYNC_FILE_RANGE_WRITE = 2

pytestmark = [requires_root,
              pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)]


@contextmanager
def map_file(path):
    """Yields the descriptor and the bytes. Unlike the mmap module, it calls no fstat or dup."""
    size = path.stat().st_size
    descriptor = os.open(path, os.O_RDWR)
    address = map_shared(descriptor, size)
    try:
        yield descriptor, (ctypes.c_char * size).from_address(address.value)
    finally:
        call_libc("munmap", address, ctypes.c_size_t(size))
        LIBC.close(descriptor)


def write_at_offset(path, data, offset):
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, data, offset)


def is_cached(data):
    status = ctypes.create_string_buffer(1)
    call_libc("mincore", data, ctypes.c_size_t(1), status)
    return status.raw != b"\0"


def test_writeback_keeps_a_remote_write_to_the_same_page(paths):
    paths[0].write_bytes(b"." * 10)
    with map_file(paths[0]) as (descriptor, data):
        for index in range(5):
            data[index] = b"a"
            write_at_offset(paths[1], b"b", 5 + index)
            os.fsync(descriptor)
    assert paths[1].read_bytes() == b"aaaaabbbbb"


def test_writeback_keeps_a_remote_truncation(paths):
    paths[0].write_bytes(b"." * 3 * PAGE_SIZE)
    with map_file(paths[0]) as (descriptor, data):
        data[0] = data[2 * PAGE_SIZE] = b"a"
        os.truncate(paths[1], 2)
        os.fsync(descriptor)
    assert paths[1].read_bytes() == b"a."


SIZE_UPDATES = {
    "fstat": os.fstat,
    "lock": lambda descriptor: fcntl.lockf(descriptor, fcntl.LOCK_EX),
    "seek": lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
}


@pytest.mark.parametrize("update", SIZE_UPDATES)
def test_writeback_keeps_a_remote_append_above_the_cached_size(paths, update):
    paths[0].write_bytes(b"..")
    with map_file(paths[0]) as (descriptor, data):
        write_at_offset(paths[1], b"b" * PAGE_SIZE, 2)
        data[0] = b"a"
        os.fsync(descriptor)
        data[1] = b"a"
        SIZE_UPDATES[update](descriptor)
        os.fsync(descriptor)
    assert paths[1].read_bytes()[:2 + PAGE_SIZE] == b"aa" + b"b" * PAGE_SIZE


@pytest.mark.parametrize("update", SIZE_UPDATES)
def test_zeros_are_stored_to_a_remote_append_after_a_size_update(paths, update):
    paths[0].write_bytes(b"..")
    with map_file(paths[0]) as (descriptor, data):
        write_at_offset(paths[1], b"bb", 2)
        data[0] = b"a"
        SIZE_UPDATES[update](descriptor)
        ctypes.memset(ctypes.addressof(data) + 2, 0, 2)
        os.fsync(descriptor)
    assert paths[1].read_bytes() == b"a.\0\0"


def test_writeback_keeps_concurrent_local_appends(paths):
    """The appender also stores zeros to every fourth record."""
    record = b"b" * 8
    record_count = 100
    appends_ended = threading.Event()

    def append_records():
        try:
            with open_descriptor(paths[0], os.O_WRONLY | os.O_APPEND | os.O_DSYNC) as appender:
                for index in range(record_count):
                    os.write(appender, record)
                    if index % 4 == 0:
                        ctypes.memset(ctypes.addressof(data) + 1 + index * len(record), 0,
                                      len(record))
        finally:
            appends_ended.set()

    def store_and_write_back():
        while not appends_ended.wait(0.0005):
            data[0] = b"a"
            call_libc("sync_file_range", descriptor, ctypes.c_int64(0), ctypes.c_int64(0),
                      SYNC_FILE_RANGE_WRITE)

    paths[0].write_bytes(b"a")
    with map_file(paths[0]) as (descriptor, data):
        run_in_parallel(lambda function: function(), [append_records, store_and_write_back])
        os.fsync(descriptor)
    assert paths[1].read_bytes() == b"a" + (bytes(len(record)) + 3 * record) * (record_count // 4)


def test_records_of_one_page_are_locked_separately(paths):
    def increment_counter(path, index):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            for _ in range(40):
                fcntl.lockf(file, fcntl.LOCK_EX, 1, index)
                mapping[index] += 1
                fcntl.lockf(file, fcntl.LOCK_UN, 1, index)

    paths[0].write_bytes(bytes(2))
    run_in_parallel(increment_counter, paths, range(2))
    assert paths[0].read_bytes() == bytes([40, 40])


@pytest.mark.parametrize("change", ["write", "punch", "truncate"])
def test_store_restores_a_byte_that_a_system_call_has_changed(paths, change):
    paths[0].write_bytes(b"abcd")
    with map_file(paths[0]) as (descriptor, data):
        assert data[:] == b"abcd"
        if change == "write":
            os.pwrite(descriptor, bytes(2), 2)
        elif change == "punch":
            allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2, 2)
        else:
            os.ftruncate(descriptor, 2)
            os.ftruncate(descriptor, 4)
        data[2] = b"c"
    assert paths[1].read_bytes() == b"abc\0"


def test_large_mappings_keep_stores_to_different_pages(paths):
    """The daemon has only checksums of the oldest pages."""
    size = 48 * MIB
    paths[0].touch()
    os.truncate(paths[0], 2 * size)
    with map_file(paths[0]) as (descriptor, data):
        ctypes.memset(data, 1, size)
        write_at_offset(paths[1], b"\2", size + MIB)
        os.fsync(descriptor)
    assert paths[1].read_bytes() == b"\1" * size + bytes(MIB) + b"\2" + bytes(size - MIB - 1)


def test_seek_finds_a_store(paths):
    paths[0].touch()
    os.truncate(paths[0], MIB)
    with map_file(paths[0]) as (descriptor, data):
        data[8 * PAGE_SIZE] = b"a"
        assert os.lseek(descriptor, 0, os.SEEK_DATA) == 8 * PAGE_SIZE


def test_new_mapping_works_beside_a_fenced_write_only_descriptor(cluster, paths):
    paths[0].write_bytes(b"old")
    fenced_descriptor = os.open(paths[0], os.O_WRONLY)
    try:
        cluster.run_command("fence", "mount-0")
        cluster.wait_until_writable(0)
        with map_file(paths[0]) as (descriptor, data):
            data[:] = b"new"
            os.fsync(descriptor)
    finally:
        LIBC.close(fenced_descriptor)
    assert paths[1].read_bytes() == b"new"


@pytest.fixture
def refused_path(cluster, paths):
    """A file whose mapped stores A refuses, because a fenced O_RDWR descriptor is open."""
    paths[0].write_bytes(b"old")
    fenced_descriptor = os.open(paths[0], os.O_RDWR)
    try:
        cluster.run_command("fence", "mount-0")
        cluster.wait_until_writable(0)
        yield paths[0]
    finally:
        LIBC.close(fenced_descriptor)


def test_reads_do_not_miss_a_refused_store(refused_path):
    with map_file(refused_path) as (descriptor, data), open(os.devnull, "wb") as output:
        data[:] = b"new"
        # Another job's close writes the page back, and consumes the kernel's error.
        LIBC.close(os.open(refused_path, os.O_RDONLY))
        wait_until(lambda: not is_cached(data), "the page was dropped")
        with expect_errno(errno.EIO):
            os.pread(descriptor, 3, 0)
        with expect_errno(errno.EIO):
            os.sendfile(output.fileno(), descriptor, 0, 3)


def test_any_unlocking_descriptor_reports_a_refused_store(refused_path):
    with open_descriptor(refused_path, os.O_RDONLY) as read_only_descriptor:
        fcntl.flock(read_only_descriptor, fcntl.LOCK_EX)
        with (map_file(refused_path) as (descriptor, data),
              map_file(refused_path) as (other_descriptor, _)):
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            data[:] = b"new"
            with expect_errno(errno.EIO):
                os.fsync(descriptor)
            with expect_errno(errno.EIO):
                fcntl.lockf(other_descriptor, fcntl.LOCK_UN)
            with expect_errno(errno.EIO):
                fcntl.flock(read_only_descriptor, fcntl.LOCK_UN)


def test_stores_and_page_faults_outlast_a_lapse_of_the_lease(cluster, paths):
    paths[0].write_bytes(b"old")
    with map_file(paths[0]) as (descriptor, data):
        data[:] = b"new"
        with cluster.pause_processes("metadata-0", "metadata-1"):
            wait_until(lambda: not is_cached(data), "the page was dropped")
            with expect_errno(errno.EIO):
                os.fsync(descriptor)
            reader_pid = os.fork()
            if reader_pid == 0:
                os._exit(data[:] != b"new")
            time.sleep(0.5)
            assert os.waitpid(reader_pid, os.WNOHANG) == (0, 0)
        assert os.waitpid(reader_pid, 0)[1] == 0
        os.fsync(descriptor)
    cluster.wait_until_writable(1)
    assert paths[1].read_bytes() == b"new"


def test_unlock_without_a_lease_drops_the_stores_and_reports_it(cluster, paths):
    """They would otherwise reach the file after the next holder's."""
    paths[0].write_bytes(b"old")
    with map_file(paths[0]) as (descriptor, data):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        data[:] = b"new"
        with cluster.pause_processes("metadata-0", "metadata-1"):
            wait_until(lambda: not is_cached(data), "the page was dropped")
            with expect_errno(errno.EIO):
                fcntl.flock(descriptor, fcntl.LOCK_UN)
        for index in range(2):
            cluster.wait_until_writable(index)
        with expect_errno(errno.EIO):
            os.fsync(descriptor)
    assert paths[1].read_bytes() == b"old"


def test_sqlite_wal_database_is_used_by_one_mount_at_a_time(paths):
    def count_rows(path):
        with closing(sqlite3.connect(path)) as connection:
            return connection.execute("SELECT count(*) FROM jobs").fetchone()[0]

    def try_count_rows(path):
        with suppress(sqlite3.OperationalError):
            return count_rows(path)

    with closing(sqlite3.connect(paths[0])) as connection:
        connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE jobs AS SELECT 1")
        assert count_rows(paths[0]) == 1
        with open(f"{paths[1]}-shm", "r+b") as index:
            # SQLite retries a refused lock for 10 s, so these two calls stand for its own.
            fcntl.lockf(index, fcntl.LOCK_SH, 1, 128)
            with expect_errno(errno.ENOLCK):
                fcntl.lockf(index, fcntl.LOCK_SH, 1, 124)
    wait_until(lambda: try_count_rows(paths[1]) == 1, "the first mount has closed the database")


def test_owner_of_shared_memory_ends_with_its_last_close(paths):
    def try_nested_lock():
        with suppress(OSError):
            fcntl.lockf(other_file, fcntl.LOCK_EX, 1, 1)
            return True

    paths[0].write_bytes(b"old")
    with open(paths[1], "r+b") as other_file:
        fcntl.lockf(other_file, fcntl.LOCK_SH, 1, 0)
        with map_file(paths[0]) as (descriptor, data):
            fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 0)
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
            data[:] = b"new"
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 1)
            assert not try_nested_lock()
        wait_until(try_nested_lock, "the first mount has closed the file")


def test_truncation_of_a_page_without_a_copy_keeps_a_remote_write(paths):
    size = 48 * MIB
    paths[0].write_bytes(b"." * 10)
    os.truncate(paths[0], size)
    with map_file(paths[0]) as (descriptor, data):
        assert data[:].count(b".") == 10
        data[0] = b"a"
        write_at_offset(paths[1], b"b", 1)
        os.ftruncate(descriptor, 3)
        expected_data = b"ab."
        try:
            os.fsync(descriptor)
        except OSError:
            expected_data = b".b."
    assert paths[1].read_bytes() == expected_data


def test_truncation_of_a_page_without_a_copy_keeps_its_stores(paths):
    paths[0].write_bytes(b"." * 10)
    os.truncate(paths[0], 48 * MIB)
    with map_file(paths[0]) as (descriptor, data):
        assert data[:].count(b".") == 10
        data[0] = b"a"
        os.ftruncate(descriptor, 3)
        os.fsync(descriptor)
    assert paths[1].read_bytes() == b"a.."
