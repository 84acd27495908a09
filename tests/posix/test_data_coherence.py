"""B changes data that A has cached, mapped or open."""

import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys

import pytest

from harness import TIMEOUT_SECONDS, wait_until
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, KIB, MIB, PAGE_SIZE,
                          allocate_range, call_libc, expect_errno, get_used_bytes, map_shared,
                          open_descriptor, repeat_in_background, requires_root, run_in_parallel,
                          run_program, wait_for_reclaim)

TIB = 1 << 40
MS_SYNC = 4
# The longest append that the kernel never splits into two requests.
MAX_UNSPLIT_APPEND_SIZE = MIB - PAGE_SIZE
RECORD_HEADER = struct.Struct("III")


def overwrite_file(path, data, offset=0):
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, data, offset)


def overwrite_and_restore_time(path):
    status = path.stat()
    overwrite_file(path, b"new", 5000)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def punch_hole(path):
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 100, 9000)


def copy_within_file(path):
    with open_descriptor(path, os.O_RDWR) as descriptor:
        os.copy_file_range(descriptor, descriptor, 9000, 20_000, 100)


def shrink_and_grow_file(path):
    size = path.stat().st_size
    os.truncate(path, 100)
    os.truncate(path, size)


each_change = pytest.mark.parametrize("change_file", [
    overwrite_and_restore_time, punch_hole, copy_within_file, shrink_and_grow_file])
each_kernel = pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)


@each_change
def test_open_descriptor_reads_a_remote_change_at_once(paths, change_file):
    paths[1].write_bytes(os.urandom(64 * KIB))
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        old_data = os.pread(descriptor, MIB, 0)
        change_file(paths[1])
        assert os.pread(descriptor, MIB, 0) == paths[1].read_bytes() != old_data
        assert os.fstat(descriptor).st_mtime_ns == paths[1].stat().st_mtime_ns


@each_change
@pytest.mark.parametrize("flags", [mmap.MAP_SHARED, mmap.MAP_PRIVATE])
def test_mapping_shows_a_remote_change_without_a_system_call(paths, change_file, flags):
    paths[1].write_bytes(os.urandom(64 * KIB))
    with open(paths[0], "rb") as file, mmap.mmap(
            file.fileno(), 0, flags, mmap.PROT_READ) as mapping:
        old_data = mapping[:]
        change_file(paths[1])
        new_data = paths[1].read_bytes()
        assert new_data != old_data
        wait_until(lambda: mapping[:] == new_data, "the pages were invalidated")


@each_kernel
def test_mapping_is_coherent_with_a_write_only_descriptor(paths):
    paths[0].write_bytes(b"....")
    with open(paths[0], "r+b") as file, open_descriptor(paths[0], os.O_WRONLY) as descriptor:
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:1] = b"a"
            os.pwrite(descriptor, b"b", 1)
            assert mapping[:] == b"ab.."
    assert paths[1].read_bytes() == b"ab.."


@each_kernel
def test_descriptor_with_pages_sees_a_remote_resize(paths):
    paths[1].write_bytes(b"x" * 5000)
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        for size in (9000, 100, 200, 3 * PAGE_SIZE, 1):
            data = os.urandom(size)
            paths[1].write_bytes(data)
            assert os.lseek(descriptor, 0, os.SEEK_END) == size
            with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
                assert mapping[:] == data


@each_kernel
@pytest.mark.parametrize("lock_file", [fcntl.lockf, fcntl.flock])
def test_locks_order_stores_to_shared_mappings(paths, lock_file):
    def increment_counter(path):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            for _ in range(40):
                lock_file(file, fcntl.LOCK_EX)
                mapping[0] += 1
                lock_file(file, fcntl.LOCK_UN)

    paths[0].write_bytes(bytes(1))
    run_in_parallel(increment_counter, paths)
    assert paths[0].read_bytes() == bytes([80])


@pytest.mark.parametrize("kernel_features", ["baseline"], indirect=True)
def test_shared_mmap_can_be_disabled_on_an_old_kernel(cluster, paths):
    cluster.stop()
    with open(cluster.config_path, "a") as config:
        config.write("\n[mount]\nshared_mmap = false\n")
    cluster.start()
    paths[0].write_bytes(b"frame")
    with open(paths[0], "r+b") as file:
        assert file.read() == b"frame"
        with expect_errno(errno.ENODEV):
            mmap.mmap(file.fileno(), 0)


def test_mappings_of_two_mounts_keep_stores_to_different_pages(paths):
    paths[0].write_bytes(bytes(2 * PAGE_SIZE))
    with open(paths[0], "r+b") as first, open(paths[1], "r+b") as second:
        mappings = [mmap.mmap(file.fileno(), 0) for file in (first, second)]
        assert mappings[0][:] == mappings[1][:]
        mappings[0][0], mappings[1][PAGE_SIZE] = 1, 2
        for mapping in mappings:
            mapping.close()
    assert paths[0].read_bytes()[::PAGE_SIZE] == bytes([1, 2])


def test_private_mapping_keeps_its_stores_and_publishes_none(paths):
    paths[1].write_bytes(bytes(2 * PAGE_SIZE))
    with open(paths[0], "r+b") as file, mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE) as mapping:
        mapping[0] = 1 + mapping[PAGE_SIZE]
        overwrite_file(paths[1], b"\2", PAGE_SIZE)
        wait_until(lambda: mapping[PAGE_SIZE] == 2, "the pages were invalidated")
        assert mapping[0] == 1
    assert paths[1].read_bytes()[0] == 0


@pytest.mark.parametrize("call", ["munmap", "msync", "sigterm"])
def test_stores_after_close_reach_another_mount(cluster, paths, call):
    paths[0].write_bytes(bytes(MIB))
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        mapping = map_shared(descriptor, MIB), ctypes.c_size_t(MIB)
    ctypes.memset(mapping[0], 7, MIB)
    if call == "sigterm":
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
    else:
        call_libc(call, *mapping, MS_SYNC)
    if call == "munmap" and tuple(map(int, os.uname().release.split(".")[:2])) < (6, 16):
        # These kernels can write back copies of the pages, for which munmap does not wait.
        wait_until(lambda: 0 not in paths[1].read_bytes(), "the pages were written back")
    data = paths[1].read_bytes()
    if call != "munmap":
        call_libc("munmap", *mapping)
    assert data == bytes([7]) * MIB


@pytest.mark.cluster_flags(mounts=8, size="1G")
@pytest.mark.parametrize("record_count, max_size, reopens", [
    (60, 200, False), (20, 200, True), (6, MAX_UNSPLIT_APPEND_SIZE, False),
    pytest.param(4, 3 * MIB, False, marks=requires_root)])
def test_concurrent_appends_are_whole(paths, record_count, max_size, reopens):
    def make_record(writer_index, index):
        size = max_size - index
        return RECORD_HEADER.pack(writer_index, index, size).ljust(size, bytes([writer_index]))

    def append_records(path, writer_index):
        with open(path, "ab", 0) as file:
            for index in range(record_count):
                record = make_record(writer_index, index)
                if index % 2 and max_size > MAX_UNSPLIT_APPEND_SIZE:
                    os.writev(file.fileno(), [record[:100], record[100:]])
                else:
                    file.write(record)
                if reopens:
                    open(path, "ab").close()

    run_in_parallel(append_records, paths * 2, range(16))
    data = paths[0].read_bytes()
    offset, next_indexes = 0, [0] * 16
    while offset < len(data):
        writer_index, _, size = RECORD_HEADER.unpack_from(data, offset)
        assert data[offset:offset + size] == make_record(writer_index, next_indexes[writer_index])
        next_indexes[writer_index] += 1
        offset += size
    assert next_indexes == [record_count] * 16


def test_append_without_its_last_part_releases_the_write_lease(paths):
    """The second half of the buffer is past the end of its file, so the call ends early."""
    with open(os.memfd_create("buffer"), "r+b") as file:
        file.truncate(2 * MIB)
        with mmap.mmap(file.fileno(), 0) as buffer, open(paths[0], "ab", 0) as first:
            file.truncate(MIB)
            assert first.write(buffer) == MIB
            with open(paths[1], "ab", 0) as second:
                second.write(b"x")
    assert paths[0].read_bytes() == bytes(MIB) + b"x"


@pytest.mark.parametrize("size", [0, 3000, 20_000])
@pytest.mark.parametrize("sets_flag_later", [False, True])
def test_append_after_a_remote_resize(paths, size, sets_flag_later):
    data = os.urandom(2 * PAGE_SIZE)
    paths[1].write_bytes(data)
    with open_descriptor(paths[0], os.O_RDONLY) as reader, open_descriptor(
            paths[0], os.O_WRONLY | (0 if sets_flag_later else os.O_APPEND)) as writer:
        fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND)
        assert os.pread(reader, MIB, 0) == data
        os.truncate(paths[1], size)
        os.write(writer, b"x" * PAGE_SIZE)
        expected = data[:size].ljust(size, b"\0") + b"x" * PAGE_SIZE
        assert os.pread(reader, MIB, 0) == expected
    assert paths[1].read_bytes() == expected


@pytest.mark.cluster_flags(size="64M")
def test_reader_survives_the_reuse_of_overwritten_space(cluster, paths):
    def read_blocks(index):
        data = os.pread(descriptor, 64 * KIB, index * 37 % 64 * 64 * KIB)
        assert len(data) == 64 * KIB and set(data) <= set(range(1, 41))

    paths[1].write_bytes(b"\1" * 4 * MIB)
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        with repeat_in_background(read_blocks) as results:
            for version in range(2, 41):
                overwrite_file(paths[1], bytes([version]) * 4 * MIB)
                paths[1].with_name("foreign").write_bytes(b"\xff" * 2 * MIB)
        assert results and os.pread(descriptor, 5 * MIB, 0) == bytes([40]) * 4 * MIB
    assert "cannot read" not in cluster.read_log("mount-0")


def test_sparse_file(paths):
    with open_descriptor(paths[0], os.O_CREAT | os.O_RDWR) as descriptor:
        os.pwrite(descriptor, b"x", TIB)
        # The write is not committed yet.
        assert os.fstat(descriptor).st_blocks > 0
        assert os.lseek(descriptor, 0, os.SEEK_DATA) == TIB
        os.ftruncate(descriptor, 2 * TIB)
    copy = paths[1].with_name("copy")
    run_program("cp", "--sparse=always", "--reflink=never", paths[1], copy)
    for path in (paths[1], copy):
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            assert os.lseek(descriptor, 5, os.SEEK_HOLE) == 5
            assert os.lseek(descriptor, 0, os.SEEK_DATA) == TIB
            assert os.lseek(descriptor, TIB, os.SEEK_HOLE) == TIB + 1
            with expect_errno(errno.ENXIO):
                os.lseek(descriptor, TIB + 1, os.SEEK_DATA)
            assert os.pread(descriptor, 2 * MIB, TIB - MIB) == bytes(MIB) + b"x" + bytes(MIB - 1)
        assert run_program("du", "-k", path).split()[0] == "4"
    assert get_used_bytes(paths[0].parent) < 64 * KIB


def test_seek_finds_every_range_of_a_fragmented_file(paths):
    offsets = range(0, 3000 * MIB, MIB)
    with open_descriptor(paths[0], os.O_CREAT | os.O_WRONLY) as descriptor:
        for offset in offsets:
            os.pwrite(descriptor, b"x", offset)
    with open_descriptor(paths[1], os.O_RDONLY) as descriptor:
        for offset in offsets[:-1]:
            hole_offset = os.lseek(descriptor, offset, os.SEEK_HOLE)
            assert os.lseek(descriptor, hole_offset, os.SEEK_DATA) == offset + MIB


@pytest.mark.parametrize("call", ["truncate", "punch", "copy"])
def test_removal_of_many_slices_takes_several_commands(paths, call):
    """One command removes at most 32,768 slices, and the file has 131,072."""
    def copy_range(source_offset, offset, length):
        end = offset + length
        while offset < end:
            copied_length = os.copy_file_range(descriptor, descriptor, end - offset, source_offset,
                                               offset)
            source_offset, offset = source_offset + copied_length, offset + copied_length

    size = 2 << 17
    with open_descriptor(paths[0], os.O_CREAT | os.O_RDWR) as descriptor:
        os.write(descriptor, b"x")
        os.ftruncate(descriptor, 2 * size)
        for exponent in range(1, 18):
            copy_range(0, 1 << exponent, 1 << exponent)
        if call == "truncate":
            os.ftruncate(descriptor, 3)
            assert os.fstat(descriptor).st_size == 3
            os.ftruncate(descriptor, 2 * size)
        elif call == "punch":
            allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 3, size)
        else:
            copy_range(size + 3, 3, size - 3)
    assert paths[1].read_bytes() == b"x\0x".ljust(2 * size, b"\0")


def test_copy_shares_extents_and_is_independent(paths):
    data = os.urandom(8 * MIB)
    paths[0].write_bytes(data)
    used_bytes = get_used_bytes(paths[0].parent)
    copy = paths[1].with_name("copy")
    run_program("cp", paths[1], copy)
    assert get_used_bytes(paths[0].parent) == used_bytes
    paths[0].write_bytes(b"new")
    assert copy.read_bytes() == data


@pytest.mark.parametrize("flag", [os.O_SYNC, os.O_DSYNC, os.O_DSYNC | os.O_DIRECT])
def test_synchronous_write_is_visible_before_close(paths, flag):
    with open_descriptor(paths[0], os.O_CREAT | os.O_WRONLY | flag) as descriptor:
        os.write(descriptor, b"frame")
        assert paths[1].read_bytes() == b"frame"


def test_executable_runs_while_it_is_replaced(cluster, paths):
    shutil.copy(sys.executable, paths[1])
    process = cluster.start_child(paths[0], "-c", "input(); import json; exit(json.loads('7'))",
                                  stdin=subprocess.PIPE, env={"PYTHONHOME": sys.base_prefix})
    paths[1].unlink()
    shutil.copy("/bin/true", paths[1])
    wait_for_reclaim(paths[1].parent)
    run_program(paths[0])
    process.communicate("\n", timeout=TIMEOUT_SECONDS)
    assert process.returncode == 7
