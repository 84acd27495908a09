"""File system calls that several scripts make."""

import contextlib
import ctypes
import errno
import mmap
import os
import struct
import threading
import time

from c_library import LIBC

FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
IO_SETUP, IO_DESTROY, IO_GETEVENTS, IO_SUBMIT = {
    "x86_64": (206, 207, 208, 209),
    "aarch64": (0, 1, 4, 2),
}[os.uname().machine]


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def read_by_sendfile(descriptor: int) -> bytes:
    """Returns what one sendfile call transfers from the start of the file, up to 1 MiB."""
    with open(os.memfd_create("copy"), "rb", 0) as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), descriptor, 0, 1 << 20), 0)


def write_file(path, data):
    with open(path, "wb") as file:
        file.write(data)


def try_call(function, *arguments):
    """Returns the name of the error, or "ok"."""
    try:
        function(*arguments)
        return "ok"
    except OSError as error:
        return error.strerror


def get_read_outcome(path, expected_data):
    try:
        return "ok" if read_file(path) == expected_data else "wrong data"
    except OSError as error:
        return error.strerror


def list_unreadable_files(directory, expected_contents):
    """Returns the names in `expected_contents` whose read fails or returns other bytes."""
    names = []
    for name, data in expected_contents.items():
        try:
            if (directory / name).read_bytes() != data:
                names.append(f"{name}: wrong bytes")
        except OSError as error:
            names.append(f"{name}: {error.strerror}")
    return names


def fill_volume(directory, file_size):
    """Writes files until ENOSPC, and returns the contents of those whose close succeeded."""
    contents = {}
    while True:
        name, data = f"frame-{len(contents)}", os.urandom(file_size)
        try:
            (directory / name).write_bytes(data)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            return contents
        contents[name] = data


def fill_array(path):
    """Appends to `path` until not even one block is free."""
    for block_size in (1 << 20, 4000):
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        with contextlib.suppress(OSError):
            while True:
                os.write(descriptor, bytes(block_size))
        with contextlib.suppress(OSError):
            os.close(descriptor)


def punch_hole(descriptor: int, offset: int, length: int) -> int:
    """Returns the result of fallocate(2)."""
    return LIBC.fallocate(descriptor, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE,
                          ctypes.c_long(offset), ctypes.c_long(length))


def map_shared(descriptor, length):
    """The mmap module is unsuitable: it closes a duplicate of `descriptor`, which flushes."""
    address = LIBC.mmap(
        None, length, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0
    )
    if address == ctypes.c_void_p(-1).value:
        raise OSError(ctypes.get_errno(), "mmap failed")
    return address


def run_aio_requests(requests: list[tuple[int, int, bytearray, int]]) -> list[int]:
    """Submits Linux AIO requests (opcode, descriptor, buffer, offset) in one call.

    Returns their byte counts or negative errnos, in the order of completion.
    """
    context, count = ctypes.c_ulong(0), len(requests)
    if LIBC.syscall(IO_SETUP, count, ctypes.byref(context)) != 0:
        raise OSError(ctypes.get_errno(), "io_setup failed")
    blocks = [ctypes.create_string_buffer(struct.pack(
        "QIIHhIQQqQII", 0, 0, 0, opcode, 0, descriptor,
        ctypes.addressof(ctypes.c_char.from_buffer(buffer)), len(buffer), offset, 0, 0, 0))
        for opcode, descriptor, buffer, offset in requests]
    addresses = (ctypes.c_void_p * count)(*map(ctypes.addressof, blocks))
    if LIBC.syscall(IO_SUBMIT, context, count, addresses) != count:
        raise OSError(ctypes.get_errno(), "io_submit failed")
    events = ctypes.create_string_buffer(32 * count)
    LIBC.syscall(IO_GETEVENTS, context, count, count, events, None)
    LIBC.syscall(IO_DESTROY, context)
    return [event[2] for event in struct.iter_unpack("QQqq", events.raw)]


def run_aio_request(opcode: int, descriptor: int, buffer: bytearray, offset: int) -> int:
    return run_aio_requests([(opcode, descriptor, buffer, offset)])[0]


class MutationProbe:
    """Repeats utime on `path` in a thread, and records the errors and the longest call."""

    def __init__(self, path):
        self.error_names = []
        self.max_seconds = 0.0
        self._path = path
        self._stop_requested = threading.Event()
        self._thread = threading.Thread(target=self._run_calls, daemon=True)
        self._thread.start()

    def _run_calls(self):
        while not self._stop_requested.wait(0.05):
            start_time = time.monotonic()
            try:
                os.utime(self._path)
            except OSError as error:
                self.error_names.append(errno.errorcode[error.errno])
            self.max_seconds = max(self.max_seconds, time.monotonic() - start_time)

    def stop_calls(self):
        self._stop_requested.set()
        self._thread.join()
        print(
            f"probe: max_seconds={self.max_seconds:.2f} error_count={len(self.error_names)} "
            f"errors={sorted(set(self.error_names))}"
        )
