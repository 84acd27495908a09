"""A read that races with appends returns only bytes that were written."""

import os
from concurrent.futures import ThreadPoolExecutor

RECORD = b"x" * 16
APPEND_COUNT = 1000
READER_COUNT = 8


def test_read_during_appends_returns_no_zeros(cluster):
    path, remote_path = (mount_path / "log" for mount_path in cluster.get_mount_paths())
    path.touch()

    def append_records():
        with open(remote_path, "ab", 0) as file:
            for _ in range(APPEND_COUNT):
                file.write(RECORD)
                os.fsync(file.fileno())

    def count_zeros():
        zero_count = 0
        with open(path, "rb", 0) as file:
            while not appending.done():
                zero_count += os.pread(file.fileno(), len(RECORD) * APPEND_COUNT, 0).count(0)
        return zero_count

    with ThreadPoolExecutor(READER_COUNT + 1) as executor:
        appending = executor.submit(append_records)
        readers = [executor.submit(count_zeros) for _ in range(READER_COUNT)]
        appending.result()
        assert [reader.result() for reader in readers] == [0] * READER_COUNT
    assert path.read_bytes() == RECORD * APPEND_COUNT
