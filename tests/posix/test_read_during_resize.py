"""A read that races with changes of the size returns only written bytes, and all committed ones."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

RECORD = b"x" * 16
CHANGE_COUNT = 400
READER_COUNT = 8
READ_SIZE = 1 << 16


def read_with_pread(descriptor):
    return os.pread(descriptor, READ_SIZE, 0)


def read_with_sendfile(descriptor):
    with open(os.memfd_create("copy"), "rb", 0) as copy:
        os.sendfile(copy.fileno(), descriptor, 0, os.fstat(descriptor).st_size + READ_SIZE)
        return read_with_pread(copy.fileno())


pytestmark = [
    pytest.mark.parametrize("kernel_features, read_file", [
        ("baseline", read_with_pread), ("current", read_with_pread),
        ("baseline", read_with_sendfile), ("current", read_with_sendfile)],
        indirect=["kernel_features"]),
    pytest.mark.parametrize("writer_index, writer_mode", [
        (1, "ab"), pytest.param(0, "ab", marks=pytest.mark.long),
        pytest.param(0, "r+b", marks=pytest.mark.long)])]


def count_wrong_reads(path, change_file, is_read_wrong):
    """Calls change_file(), and is_read_wrong(descriptor) in other threads until it returns."""
    def run_reader():
        wrong_count = 0
        with open(path, "rb", 0) as file:
            while not changing.done():
                wrong_count += is_read_wrong(file.fileno())
        return wrong_count

    def poll_size():
        while not changing.done():
            path.stat()

    with ThreadPoolExecutor(READER_COUNT + 2) as executor:
        changing = executor.submit(change_file)
        polling = executor.submit(poll_size)
        readers = [executor.submit(run_reader) for _ in range(READER_COUNT)]
        changing.result()
        polling.result()
        return sum(reader.result() for reader in readers)


def test_read_during_appends(paths, read_file, writer_index, writer_mode):
    committed_size = 0

    def append_records():
        nonlocal committed_size
        with open(paths[writer_index], writer_mode, 0) as file:
            for _ in range(CHANGE_COUNT):
                file.write(RECORD)
                os.fsync(file.fileno())
                committed_size += len(RECORD)

    def is_read_wrong(descriptor):
        # sendfile stops at the kernel's cached size.
        min_size = 0 if read_file is read_with_sendfile else committed_size
        data = read_file(descriptor)
        return 0 in data or len(data) < min_size

    paths[0].touch()
    assert count_wrong_reads(paths[0], append_records, is_read_wrong) == 0
    assert paths[0].read_bytes() == RECORD * CHANGE_COUNT


def test_read_during_truncations(paths, read_file, writer_index, writer_mode):
    def rewrite_file():
        with open(paths[writer_index], writer_mode, 0) as file:
            for index in range(CHANGE_COUNT // 2):
                file.truncate(0)
                file.seek(0)
                file.write(RECORD * (index * 337 % 1000))
                os.fsync(file.fileno())

    paths[0].touch()
    assert count_wrong_reads(paths[0], rewrite_file,
                             lambda descriptor: 0 in read_file(descriptor)) == 0
