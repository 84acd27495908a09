"""Compaction bounds the space of fragmented files, and changes nothing that a program can see."""

import errno
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import has_sanitizer, wait_until
from volume import (KIB, MIB, generate_contents, get_capacity, get_used_bytes, punch_hole,
                    try_write_file, wait_for_used_bytes)

BLOCK_SIZE = 4 * KIB
# Each short append has its own block. Up to 31 of them, and the merged extents, may remain.
MAX_LOG_OVERHEAD = 40 * BLOCK_SIZE


def append_record(path, record):
    with open(path, "ab") as file:
        file.write(record)


def make_record(writer_index, index):
    return f"writer={writer_index} index={index:06} ".encode().ljust(99, b".") + b"\n"


def append_records(path, indexes, writer_index=0):
    """Commits each record by itself, and returns all of them."""
    records = [make_record(writer_index, index) for index in indexes]
    for record in records:
        append_record(path, record)
    return b"".join(records)


def overwrite_blocks(descriptor, contents, generator, count):
    """Overwrites `count` random blocks of both the file and `contents`, and commits them."""
    for _ in range(count):
        offset = generator.randrange(len(contents) // BLOCK_SIZE) * BLOCK_SIZE
        contents[offset:offset + BLOCK_SIZE] = block = generator.randbytes(BLOCK_SIZE)
        os.pwrite(descriptor, block, offset)
    os.fsync(descriptor)


def assert_contents(path, expected):
    is_equal = path.read_bytes() == expected
    assert is_equal, path


def list_data_ranges(path):
    ranges = []
    with open(path, "rb") as file:
        end = 0
        while end < path.stat().st_size:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            ranges.append((start, end))
    return ranges


def wait_for_compactor(mount_path, max_used_bytes):
    """Waits until the mount has examined its earlier changes and `max_used_bytes` are in use.

    It examines files in the order of their creation, so it reaches a new file last.
    """
    path = mount_path / "sentinel"
    assert try_write_file(path, MIB)
    os.truncate(path, 1)
    wait_for_used_bytes(mount_path, max_used_bytes + BLOCK_SIZE)
    path.unlink()


@contextmanager
def repeat_in_background(*functions):
    """Calls each function repeatedly in its own thread, and raises the first exception."""
    is_stopped = threading.Event()

    def repeat_function(function):
        while not is_stopped.is_set():
            function()

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat_function, function) for function in functions]
        try:
            yield
        finally:
            is_stopped.set()
            for future in futures:
                future.result()


@pytest.mark.parametrize("record_count", [300, pytest.param(20000, marks=pytest.mark.long)])
def test_appended_file_is_compacted(cluster, record_count):
    first, second = cluster.get_mount_paths()
    expected = append_records(first / "log", range(record_count))
    wait_for_used_bytes(first, len(expected) + MAX_LOG_OVERHEAD)
    assert_contents(second / "log", expected)


def test_file_is_compacted_while_three_mounts_append(start_cluster):
    *writer_paths, reader_path = start_cluster(mounts=4).get_mount_paths()
    (reader_path / "log").touch()
    counts = [0] * len(writer_paths)

    def make_appender(index):
        def append_next_record():
            append_record(writer_paths[index] / "log", make_record(index, counts[index]))
            counts[index] += 1
        return append_next_record

    def verify_log():
        """Returns the number of records of each writer."""
        lines = (reader_path / "log").read_bytes().splitlines(keepends=True)
        line_counts = [0] * len(counts)
        for line in lines:
            index = int(line[len("writer="):][:1])
            assert line == make_record(index, line_counts[index])
            line_counts[index] += 1
        return line_counts

    with repeat_in_background(*map(make_appender, range(len(counts))), verify_log):
        wait_until(lambda: sum(counts) >= 300 and min(counts) >= 30, "each mount appended")
        wait_until(lambda: get_used_bytes(reader_path) < sum(counts) * BLOCK_SIZE / 4,
                   "most records were compacted")
    wait_for_used_bytes(reader_path, sum(counts) * 100 + MAX_LOG_OVERHEAD)
    assert verify_log() == counts


@pytest.mark.parametrize("size", [4 * MIB, pytest.param(128 * MIB, marks=pytest.mark.long)])
def test_file_is_compacted_during_random_overwrites(cluster, size):
    first, second = cluster.get_mount_paths()
    generator = random.Random(1)
    contents = bytearray(generator.randbytes(size))
    (first / "image").write_bytes(contents)
    batch_sizes = []
    # A remaining extent is at least half used, or is in a run that is too short to rewrite.
    max_used_bytes = 2 * size + MIB

    with open(first / "image", "r+b") as file:
        def overwrite_batch():
            overwrite_blocks(file.fileno(), contents, generator, 64)
            batch_sizes.append(64 * BLOCK_SIZE)

        with repeat_in_background(overwrite_batch):
            # Without compaction, this leaves more than four times `size` in use.
            wait_until(lambda: sum(batch_sizes) >= 5 * size, "the overwrites ended", timeout=900)
            # This sanitizer slows the compaction more than the writer, which waits for commits.
            if not has_sanitizer("tsan"):
                wait_for_used_bytes(first, max_used_bytes)
    wait_for_used_bytes(first, max_used_bytes)
    assert_contents(second / "image", contents)


def test_file_that_is_rewritten_many_times_in_one_commit_is_compacted(cluster):
    first, second = cluster.get_mount_paths()
    with open(first / "progress", "wb") as file:
        for index in range(64):
            os.pwrite(file.fileno(), generate_contents(index, 64 * KIB), 0)
    wait_for_used_bytes(first, 256 * KIB + 64 * KIB + BLOCK_SIZE)
    assert_contents(second / "progress", generate_contents(63, 64 * KIB))


def test_truncation_and_holes_free_space_and_keep_the_rest(cluster):
    first, second = cluster.get_mount_paths()
    contents = bytearray(generate_contents("cache", 24 * MIB))
    (first / "cache").write_bytes(contents)
    # The reader keeps the file open, and has cached the extents that will be freed.
    with open(second / "cache", "rb", buffering=0) as reader:
        assert reader.read(100) == contents[:100]
        os.truncate(first / "cache", 17 * MIB + 1)
        del contents[17 * MIB + 1:]
        for start, end in [(1001, 8 * MIB), (8 * MIB + 3, 17 * MIB - 5)]:
            punch_hole(first / "cache", start, end - start)
            contents[start:end] = bytes(end - start)
        before = (first / "cache").stat()
        wait_for_used_bytes(first, 3 * BLOCK_SIZE)
        is_equal = reader.readall() == contents[100:]
        assert is_equal
    assert list_data_ranges(second / "cache") == [
        (0, 1001), (8 * MIB, 8 * MIB + 3), (17 * MIB - 5, 17 * MIB + 1)]
    after = (second / "cache").stat()
    for field in ("st_size", "st_blocks", "st_mtime_ns", "st_ctime_ns"):
        assert getattr(after, field) == getattr(before, field), field


def test_truncation_frees_an_extent_whose_remains_are_far_from_the_end(cluster):
    first, second = cluster.get_mount_paths()
    with open(first / "sparse", "wb", buffering=0) as file:
        file.write(b"header")
        os.pwrite(file.fileno(), bytes(4 * MIB), 1024 * MIB)
    wait_for_compactor(first, 4 * MIB + BLOCK_SIZE)
    os.truncate(first / "sparse", 1024 * MIB)
    wait_for_used_bytes(first, BLOCK_SIZE)
    with open(second / "sparse", "rb") as file:
        assert file.read(7) == b"header\0"


def test_copies_stay_shared_when_one_is_overwritten_or_truncated(cluster):
    first, second = cluster.get_mount_paths()
    size = 32 * MIB
    original = generate_contents("v1", size)
    (first / "v1").write_bytes(original)
    for name in ("v2", "v3"):
        with open(first / "v1", "rb") as source, open(first / name, "wb") as target:
            assert os.copy_file_range(source.fileno(), target.fileno(), size) == size
    contents = bytearray(original)
    with open(first / "v2", "r+b") as file:
        # The slices then average less than 64 KiB, so a file that shares nothing is rewritten.
        overwrite_blocks(file.fileno(), contents, random.Random(1), 512)
    os.truncate(first / "v3", 3 * MIB)
    wait_for_compactor(first, size + 512 * BLOCK_SIZE + 128 * KIB)
    assert_contents(second / "v1", original)
    assert_contents(second / "v2", contents)
    assert_contents(second / "v3", original[:3 * MIB])


def flip_bit(cluster, marker):
    """Damages the only occurrence of `marker` in the LUN files."""
    matches = [(path, offset) for path in cluster.get_lun_paths()
               if (offset := path.read_bytes().find(marker)) >= 0]
    ((path, offset),) = matches
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)


def assert_unreadable(path, offset):
    with open(path, "rb", buffering=0) as file, pytest.raises(OSError) as caught:
        os.pread(file.fileno(), 1, offset)
    assert caught.value.errno == errno.EIO


def test_damaged_record_stays_unreadable_and_the_others_are_compacted(start_cluster):
    cluster = start_cluster(size="64M")
    first, second = cluster.get_mount_paths()
    expected = append_records(first / "log", range(10))
    flip_bit(cluster, make_record(0, 5))
    expected += append_records(first / "log", range(10, 200))
    wait_for_used_bytes(first, len(expected) + MAX_LOG_OVERHEAD)
    assert_unreadable(second / "log", 500)
    with open(second / "log", "r+b") as file:
        os.pwrite(file.fileno(), make_record(0, 5), 500)
    assert_contents(second / "log", expected)


def test_damaged_remains_of_a_truncated_file_stay_unreadable(start_cluster):
    cluster = start_cluster(size="64M")
    first, second = cluster.get_mount_paths()
    (first / "frame").write_bytes(b"damaged header".ljust(MIB))
    flip_bit(cluster, b"damaged header")
    os.truncate(first / "frame", 100)
    wait_for_compactor(first, MIB + BLOCK_SIZE)
    assert_unreadable(second / "frame", 0)


def test_nearly_full_array_loses_no_space_and_gains_what_it_can(start_cluster):
    first, second = start_cluster(size="256M", arena_size="32M").get_mount_paths()
    image = bytearray(generate_contents("image", 8 * MIB))
    (first / "image").write_bytes(image)
    for name in ("large", "small"):
        assert try_write_file(first / name, 12 * MIB)
    assert try_write_file(first / "filler", get_capacity(first) - get_used_bytes(first) - 4 * MIB)
    # Rewriting the run that this creates would free no part of the image's first extent.
    with open(first / "image", "r+b") as file:
        head = image[:MIB]
        overwrite_blocks(file.fileno(), head, random.Random(1), 64)
        image[:MIB] = head
    # These remains are larger than the free space, so a rewrite would stop halfway.
    os.truncate(first / "large", 5 * MIB)
    used_bytes = get_used_bytes(first)
    wait_for_compactor(first, used_bytes)

    os.truncate(first / "small", MIB)
    wait_for_used_bytes(first, used_bytes - 11 * MIB + BLOCK_SIZE)
    assert try_write_file(second / "new", 14 * MIB)
    assert_contents(second / "image", image)
    assert_contents(second / "large", generate_contents("large", 5 * MIB))
    assert_contents(second / "small", generate_contents("small", MIB))


def test_space_is_freed_without_a_later_change(start_cluster):
    cluster = start_cluster(mounts=2, size="256M")
    cluster.disable_trash()
    first, second = cluster.get_mount_paths()
    assert try_write_file(first / "original", 8 * MIB)
    assert try_write_file(second / "truncated", 8 * MIB)
    with open(first / "original", "rb") as source, open(first / "copy", "wb") as target:
        assert os.copy_file_range(source.fileno(), target.fileno(), MIB) == MIB
    (first / "original").unlink()
    os.truncate(second / "truncated", MIB)
    cluster.kill("mount-1")
    wait_for_used_bytes(first, 3 * MIB)
    assert_contents(first / "copy", generate_contents("original", MIB))
    assert_contents(first / "truncated", generate_contents("truncated", MIB))
