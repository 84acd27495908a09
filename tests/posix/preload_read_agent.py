"""The calls that test_preload_reads.py makes with the preload library."""

import ctypes
import fcntl
import hashlib
import os
import random
import resource
import socket
import struct
from concurrent.futures import ThreadPoolExecutor

from c_library import LIBC
from file_agent import call_c_library, serve_calls

RECORD_SIZE = 1000
ATTACH_COMMAND, LOAD_COMMAND = 0xC028AF01, 0x4018AF02
LIBC.fopen.restype = ctypes.c_void_p
LIBC.fread.restype = ctypes.c_size_t
LIBC.ftell.restype = ctypes.c_long


def hash_file(descriptor: int, read_size: int) -> str:
    digest = hashlib.sha256()
    offset = 0
    while data := os.pread(descriptor, read_size, offset):
        digest.update(data)
        offset += len(data)
    return digest.hexdigest()


def draw_size(generator: random.Random) -> int:
    return generator.randrange(2 ** generator.randrange(1, 22))


def run_descriptor_calls(path: str, seed: int) -> list[object]:
    """Returns the results of random reads and seeks."""
    generator = random.Random(seed)
    descriptor = os.open(path, os.O_RDONLY)
    size = os.fstat(descriptor).st_size
    results: list[object] = []
    for _ in range(200):
        offset = generator.randrange(size + 1000)
        buffers = [bytearray(draw_size(generator)) for _ in range(3)]
        result = generator.choice([
            lambda: os.read(descriptor, len(buffers[0])),
            lambda: os.pread(descriptor, len(buffers[0]), offset),
            lambda: str(os.readv(descriptor, buffers)).encode(),
            lambda: str(os.preadv(descriptor, buffers, offset)).encode(),
            lambda: str(os.lseek(descriptor, offset, os.SEEK_SET)).encode()])()
        results.append([hashlib.sha256(result + b"".join(buffers)).hexdigest(),
                        os.lseek(descriptor, 0, os.SEEK_CUR)])
    os.close(descriptor)
    return results


def run_stream_calls(path: str, seed: int) -> list[object]:
    """The same for stdio, also with calls that the library does not wrap."""
    generator = random.Random(seed)
    stream = ctypes.c_void_p(LIBC.fopen(path.encode(), b"rb"))
    size = os.stat(path).st_size
    if seed % 3 == 1:
        LIBC.setvbuf(stream, None, generator.choice([0, 2]), 0)
    results: list[object] = []
    for _ in range(400):
        item_size, count = generator.choice([1, 7]), draw_size(generator) // 8
        buffer = ctypes.create_string_buffer(item_size * count + 100)
        offset = ctypes.c_long(generator.randrange(size + 1000))
        step = ctypes.c_long(generator.randrange(-9000, 9000))
        result = generator.choice([
            lambda: LIBC.fread(buffer, item_size, count, stream),
            lambda: LIBC.fread(buffer, item_size, count, stream),
            lambda: LIBC.fseek(stream, offset, os.SEEK_SET),
            lambda: LIBC.fseek(stream, step, os.SEEK_CUR),
            lambda: LIBC.fseek(stream, step, os.SEEK_END),
            lambda: LIBC.ungetc(LIBC.fgetc(stream), stream),
            lambda: LIBC.fgets(buffer, 100, stream) != 0,
            lambda: LIBC.fflush(stream)])()
        results.append([result, hashlib.sha256(buffer.raw).hexdigest(), LIBC.feof(stream) != 0,
                        LIBC.ferror(stream), LIBC.ftell(stream) if seed % 2 else None])
    LIBC.fclose(stream)
    return results


def read_after_pushback(path: str) -> str:
    """Pushes "x" back before the stream has a buffer."""
    stream = ctypes.c_void_p(LIBC.fopen(path.encode(), b"r"))
    LIBC.ungetc(ord("x"), stream)
    text = "".join(map(chr, iter(lambda: LIBC.getc(stream), -1)))
    LIBC.fclose(stream)
    return text


def read_records(descriptor: int) -> list[int]:
    """Returns the number in each record that this caller has got from the shared offset."""
    numbers = []
    while record := os.read(descriptor, RECORD_SIZE):
        assert record == record[:8] * (RECORD_SIZE // 8)
        numbers.append(int(record[:8]))
    return numbers


def share_offset(path: str) -> list[int]:
    descriptor = os.open(path, os.O_RDONLY)
    hash_file(descriptor, 2**20)
    reader, writer = os.pipe()
    if (child_id := os.fork()) == 0:
        with open(writer, "w") as output:
            print(*read_records(descriptor), file=output)
        os._exit(0)
    os.close(writer)
    with ThreadPoolExecutor() as executor, open(reader) as child_output:
        lists = list(executor.map(read_records, [descriptor, os.dup(descriptor), descriptor]))
        lists.append([int(word) for word in child_output.read().split()])
    os.waitpid(child_id, 0)
    return sorted(sum(lists, []))


def read_into_null(descriptor: int) -> list[int]:
    return [LIBC.pread(descriptor, None, 1, ctypes.c_long(0)), ctypes.get_errno()]


def use_read_only_buffer(descriptor: int, path: str) -> list[int]:
    """Returns the errno of pread(2) and of stat(2)."""
    address = ctypes.cast(LIBC.getpid, ctypes.c_void_p)
    os.stat(path)
    return [call() and ctypes.get_errno()
            for call in (lambda: LIBC.pread(descriptor, address, 1, ctypes.c_long(0)),
                         lambda: LIBC.stat(path.encode(), address))]


def get_address_space_size() -> int:
    with open("/proc/self/statm") as file:
        return int(file.read().split()[0]) * resource.getpagesize()


def limit_address_space() -> None:
    resource.setrlimit(resource.RLIMIT_AS, (2**28, 2**28))


def lock_memory() -> None:
    mcl_future = 2
    call_c_library("mlockall", mcl_future)


def has_shared_text(text: str) -> bool:
    """Whether the first blocks of any read-only mapping of a daemon's memory hold `text`."""
    with open("/proc/self/maps") as maps:
        ranges = [line.split()[0].split("-") for line in maps if "r--s" in line and "memfd" in line]
    return any(text.encode() in ctypes.string_at(int(start, 16),
                                                 min(int(end, 16) - int(start, 16), 24 * 2**20))
               for start, end in ranges)


def attach_cache(descriptor: int) -> list[int]:
    """Attaches as the library does. Returns the token and both descriptors."""
    socket_id = random.getrandbits(64)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind(f"\0arenafs-transfer-{socket_id:x}-0")
        fcntl.ioctl(descriptor, ATTACH_COMMAND, struct.pack("5Q", socket_id, 0, 0, 0, 0))
        descriptors = socket.recv_fds(receiver, 1, 2)[1]
    return [*struct.unpack("Q", os.pread(descriptors[0], 8, 0)), *descriptors]


def request_load(descriptor: int, token: int, offset: int, length: int) -> None:
    fcntl.ioctl(descriptor, LOAD_COMMAND, struct.pack("3Q", token, offset, length))


if __name__ == "__main__":
    serve_calls(hash_file, run_descriptor_calls, run_stream_calls, share_offset, read_into_null,
                read_after_pushback, has_shared_text, attach_cache, request_load,
                use_read_only_buffer, get_address_space_size, limit_address_space, lock_memory)
