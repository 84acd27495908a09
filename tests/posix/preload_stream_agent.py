"""The stdio calls that test_preload_streams.py makes with the preload library."""

import ctypes
import hashlib
import os
import random
from collections.abc import Iterator
from contextlib import contextmanager

from c_library import LIBC
from file_agent import serve_calls

LIBC.fopen.restype = ctypes.c_void_p
LIBC.fread.restype = ctypes.c_size_t
LIBC.ftell.restype = ctypes.c_long


@contextmanager
def open_stream(path: str, mode: str) -> Iterator[ctypes.c_void_p]:
    stream = ctypes.c_void_p(LIBC.fopen(path.encode(), mode.encode()))
    try:
        yield stream
    finally:
        assert LIBC.fclose(stream) == 0


def read_stream(stream: ctypes.c_void_p, size: int) -> bytes:
    buffer = ctypes.create_string_buffer(size)
    length = LIBC.fread(buffer, 1, size, stream)
    return buffer.raw[:length]


def read_ranges(path: str, size: int, offsets: list[int | None]) -> None:
    """Reads `size` bytes at each offset, or without a seek for None."""
    with open_stream(path, "r") as stream:
        for offset in offsets:
            if offset is not None:
                LIBC.fseek(stream, ctypes.c_long(offset), os.SEEK_SET)
            assert read_stream(stream, size)


def write_items(path: str, mode: str, size: int, count: int) -> None:
    with open_stream(path, mode) as stream:
        for _ in range(count):
            assert LIBC.fwrite(bytes(size), size, 1, stream) == 1


def run_sequential_calls(path: str, seed: int) -> list[object]:
    """Returns the results of long series of reads, with other calls between them."""
    generator = random.Random(seed)
    position = ctypes.create_string_buffer(16)
    results: list[object] = []
    with open_stream(path, "r") as stream:
        LIBC.fgetpos(stream, position)
        weights = {
            lambda: hashlib.sha1(read_stream(stream, generator.randrange(20_000))).hexdigest(): 80,
            lambda: LIBC.fgetc(stream): 5,
            lambda: LIBC.ftell(stream): 5,
            lambda: LIBC.ungetc(LIBC.fgetc(stream), stream): 1,
            lambda: LIBC.fseek(stream, ctypes.c_long(generator.randrange(-9000, 9000)),
                               os.SEEK_CUR): 1,
            lambda: LIBC.fseek(stream, ctypes.c_long(-5000), os.SEEK_END): 0.5,
            lambda: LIBC.fseek(stream, ctypes.c_long(LIBC.ftell(stream) + 1), os.SEEK_SET): 1,
            lambda: LIBC.fgetpos(stream, position): 1,
            lambda: LIBC.fsetpos(stream, position): 1,
            lambda: LIBC.rewind(stream) and 0: 1,
            lambda: LIBC.fflush(stream) or os.lseek(LIBC.fileno(stream), 0, os.SEEK_CUR): 1}
        for call in generator.choices(list(weights), list(weights.values()), k=3000):
            results.append([call(), LIBC.feof(stream) != 0, LIBC.ferror(stream)])
    return results


def follow_file(path: str, writer_path: str, size: int) -> int:
    """Returns what a read after the end of the file gets of an append of `size` bytes."""
    with open_stream(path, "r") as stream:
        while len(read_stream(stream, size)) == size:
            pass
        with open(writer_path, "ab") as writer:
            writer.write(bytes(size))
        return len(read_stream(stream, size))


def reread_change(path: str, writer_path: str, offset: int) -> str:
    """Reads up to `offset`, and after an overwrite of later bytes seeks to those."""
    with open_stream(path, "r") as stream:
        for _ in range(offset // 1000):
            read_stream(stream, 1000)
        with open(writer_path, "r+b") as writer:
            writer.seek(offset + 20_000)
            writer.write(b"changed")
        LIBC.fseek(stream, ctypes.c_long(offset + 20_000), os.SEEK_SET)
        return read_stream(stream, 7).decode()


if __name__ == "__main__":
    serve_calls(read_ranges, write_items, run_sequential_calls, follow_file, reread_change)
