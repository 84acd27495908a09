"""The calls that test_preload_writes.py makes with the preload library."""

import ctypes
import fcntl
import os
import random
import resource
import signal
import struct
import subprocess
import sys
import termios
import time
from concurrent.futures import ThreadPoolExecutor

from c_library import LIBC
from file_agent import call_c_library, generate_data, serve_calls

RECORD_SIZE = 100
WRITE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
# The ioctl with which the library of 0.6.0 asks for a write log.
CREATE_WRITE_LOG = 0xC030AF20
LIBC.fopen.restype = ctypes.c_void_p
LIBC.ftell.restype = ctypes.c_long


def draw_data(generator: random.Random) -> bytes:
    return generator.randbytes(int(2 ** generator.uniform(0, 22.5 if generator.random() < 0.05
                                                          else 15)))


def run_random_calls(path: str, seed: int) -> list[object]:
    """Returns the result of each call."""
    generator = random.Random(seed)
    descriptor = os.open(path, WRITE_FLAGS, 0o644)
    duplicate = os.dup(descriptor)

    def draw_offset() -> int:
        return generator.randrange(4 << 20)

    def read_range() -> str:
        with open(path, "rb", buffering=0) as file:
            return os.pread(file.fileno(), 64, max(os.lseek(duplicate, 0, os.SEEK_CUR) - 32,
                                                   0)).hex()

    def append_data() -> int:
        return os.pwritev(descriptor, [draw_data(generator)], -1, os.RWF_APPEND)

    def append_with_flag() -> int:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
        os.write(descriptor, draw_data(generator))
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
        return os.lseek(descriptor, 0, os.SEEK_CUR)

    weights = {
        lambda: os.write(descriptor, draw_data(generator)): 60,
        lambda: os.write(duplicate, draw_data(generator)): 20,
        lambda: os.pwrite(descriptor, draw_data(generator), draw_offset()): 40,
        lambda: os.writev(descriptor, [draw_data(generator), b"", draw_data(generator)]): 20,
        lambda: os.lseek(descriptor, draw_offset(), os.SEEK_SET): 10,
        lambda: os.lseek(descriptor, 0, os.SEEK_CUR): 10,
        lambda: os.lseek(descriptor, 0, os.SEEK_END): 1,
        lambda: os.fstat(descriptor).st_size: 1,
        lambda: os.stat(path).st_size: 1,
        lambda: os.ftruncate(descriptor, draw_offset()): 1,
        lambda: os.fsync(descriptor): 1,
        lambda: os.close(os.dup(descriptor)): 1,
        read_range: 1,
        append_data: 1,
        append_with_flag: 1}
    results = [call() for call in generator.choices(list(weights), list(weights.values()), k=1500)]
    os.close(duplicate)
    os.close(descriptor)
    return results


def run_random_stream_calls(path: str, seed: int, buffer_mode: int) -> list[int]:
    generator = random.Random(seed)
    stream = ctypes.c_void_p(LIBC.fopen(path.encode(), b"wb"))
    LIBC.setvbuf(stream, None, buffer_mode, 0)

    def write_items(function_name: str) -> int:
        data, size = draw_data(generator), generator.choice([1, 3])
        return int(getattr(LIBC, function_name)(data, size, len(data) // size, stream))

    weights = {
        lambda: write_items("fwrite"): 60,
        lambda: write_items("fwrite_unlocked"): 20,
        lambda: LIBC.fflush(stream): 10,
        lambda: LIBC.ftell(stream): 10,
        lambda: LIBC.fputs(b"line\n", stream): 2,
        lambda: LIBC.fseek(stream, generator.randrange(4 << 20), os.SEEK_SET): 2,
        lambda: LIBC.fseek(stream, 7, os.SEEK_CUR): 1,
        lambda: LIBC.fseek(stream, 0, os.SEEK_END): 1}
    results = [call() for call in generator.choices(list(weights), list(weights.values()), k=1000)]
    return [*results, LIBC.ferror(stream), LIBC.fclose(stream)]


def write_records(descriptor: int, value: int, count: int) -> None:
    for _ in range(count):
        assert os.write(descriptor, bytes([value]) * RECORD_SIZE) == RECORD_SIZE


def write_concurrently(descriptor: int, count: int) -> None:
    """Writes `count` records with each value from 1 to 8, through one open file."""
    write_records(descriptor, 1, count)
    if (pid := os.fork()) == 0:
        write_records(descriptor, 2, count)
        os._exit(0)
    # It starts with vfork(2).
    child = subprocess.Popen(
        [sys.executable, "-c", f"import os\nfor _ in range({count}): "
         f"os.write({descriptor}, bytes([3]) * {RECORD_SIZE})"], pass_fds=[descriptor])
    with ThreadPoolExecutor(5) as executor:
        list(executor.map(lambda value: write_records(descriptor, value, count), range(4, 9)))
    assert os.waitpid(pid, 0)[1] == 0 and child.wait() == 0


def write_with_signals(descriptor: int, count: int) -> None:
    """The interpreter's C handler writes the signal's number, also during a write."""
    os.set_blocking(descriptor, False)
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.set_wakeup_fd(descriptor)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.002)
    write_records(descriptor, 1, count)
    signal.setitimer(signal.ITIMER_REAL, 0)
    signal.set_wakeup_fd(-1)


def write_until_error(descriptor: int, size: int) -> list[int]:
    """Returns the count of accepted bytes, the descriptor's offset and the errno."""
    data, length = generate_data(0, size), 0
    try:
        while True:
            length += os.write(descriptor, data)
    except OSError as error:
        return [length, os.lseek(descriptor, 0, os.SEEK_CUR), error.errno or 0]


def write_records_and_die(descriptor: int, count: int) -> None:
    write_records(descriptor, 1, count)
    os.kill(os.getpid(), signal.SIGKILL)


def write_records_and_call(descriptor: int, name: str, *arguments: object) -> object:
    """Makes the call right after a series of writes."""
    write_records(descriptor, 1, 1000)
    return globals()[name](descriptor, *arguments)


def write_invalid_address(descriptor: int, size: int) -> None:
    call_c_library("write", descriptor, ctypes.c_void_p(0xdead000), size)


def write_beyond_size_limit(descriptor: int) -> None:
    resource.setrlimit(resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))
    os.write(descriptor, b"x")


def write_through_path_descriptor(descriptor: int) -> None:
    os.write(os.open(f"/proc/self/fd/{descriptor}", os.O_PATH), b"x")


def sync_file_system(descriptor: int) -> None:
    call_c_library("syncfs", descriptor)


def count_unread_bytes(descriptor: int) -> int:
    return int(struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0])


def lock_end_of_file(descriptor: int) -> None:
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 0, 0, os.SEEK_END)


def read_time_ns(_descriptor: int) -> int:
    return time.time_ns()


def request_write_log(descriptor: int) -> None:
    fcntl.ioctl(descriptor, CREATE_WRITE_LOG, bytes(48))


if __name__ == "__main__":
    serve_calls(run_random_calls, run_random_stream_calls, write_records, write_concurrently,
                write_with_signals, write_until_error, write_records_and_die,
                write_records_and_call, request_write_log)
