"""Writes through io_uring."""

import ctypes
import errno
import mmap
import os
import struct

from c_library import LIBC
from case_calls import read_file, try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, KIB

IO_URING_SETUP, IO_URING_ENTER, IORING_OP_WRITE, IORING_OFF_SQES = 425, 426, 23, 0x10000000
CONFIRMED_DATA = b"b" * (1000 * KIB)
RECORD = b"a" * (64 * KIB)


def submit_write(descriptor: int, address: int, length: int) -> int:
    """Returns the byte count or the negative errno."""
    parameters = ctypes.create_string_buffer(120)
    ring = LIBC.syscall(IO_URING_SETUP, 1, parameters)
    tail_offset, cqes_offset = (struct.unpack_from("I", parameters, offset)[0]
                                for offset in (44, 100))
    with mmap.mmap(ring, 4096) as rings, mmap.mmap(ring, 4096, offset=IORING_OFF_SQES) as entries:
        struct.pack_into("BBHiqQI", entries, 0, IORING_OP_WRITE, 0, 0, descriptor, -1, address,
                         length)
        struct.pack_into("I", rings, tail_offset, 1)
        LIBC.syscall(IO_URING_ENTER, ring, 1, 1, 1, 0, 0)
        result: int = struct.unpack_from("i", rings, cqes_offset + 8)[0]
    os.close(ring)
    return result


def write_with_io_uring(descriptor: int, data: bytes) -> int:
    buffer = ctypes.create_string_buffer(data)
    return submit_write(descriptor, ctypes.addressof(buffer), len(data))


def write_synchronously(descriptor, data):
    try:
        return os.write(descriptor, data)
    except OSError as error:
        return -error.errno


def is_data_lost(reads_capability: bool) -> bool:
    with start_cluster_for_container(mounts=2) as cluster:
        a, b = (path / "logs" for path in cluster.get_mount_paths())
        a.mkdir()
        cluster.run_command("quota", "set", a, "--bytes", "1MiB")
        descriptor = os.open(a / "render.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        write_file(b / "render.log", CONFIRMED_DATA)
        if reads_capability:
            # The daemon cannot tell this request from the start of a truncation.
            try_call(os.getxattr, descriptor, "security.capability")
        result = (write_synchronously if IS_CONTROL else write_with_io_uring)(descriptor, RECORD)
        LIBC.close(descriptor)
        assert result == -errno.EDQUOT, f"the append returned result={result}"
        content = read_file(b / "render.log")
    print(f"size after A's failed append: {len(content)}; closed by B: {len(CONFIRMED_DATA)}")
    return content != CONFIRMED_DATA
