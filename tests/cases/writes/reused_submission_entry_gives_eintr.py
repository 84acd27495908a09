"""An io_uring write gives EINTR after B's append, if its submission entry was reused.

The kernel permits the reuse once io_uring_enter has returned. docs/posix.md allows EINTR only for
callers that the daemon cannot inspect. The control keeps the entry until the completion.
"""

import ctypes
import mmap
import os
import struct

from c_library import LIBC
from case_calls import write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

OPEN_BUG = "N164"

IO_URING_SETUP, IO_URING_ENTER, IORING_OP_WRITE, IORING_OFF_SQES = 425, 426, 23, 0x10000000
ENTRY_SIZE = 64
ROUND_COUNT = 10
HEADER = b"header"


def write_header(descriptor):
    """Returns the byte count or the negative errno."""
    parameters = ctypes.create_string_buffer(120)
    ring = LIBC.syscall(IO_URING_SETUP, 1, parameters)
    tail_offset, cqes_offset = (struct.unpack_from("I", parameters, offset)[0]
                                for offset in (44, 100))
    buffer = ctypes.create_string_buffer(HEADER)
    with mmap.mmap(ring, 4096) as rings, mmap.mmap(ring, 4096, offset=IORING_OFF_SQES) as entries:
        struct.pack_into("BBHiqQI", entries, 0, IORING_OP_WRITE, 0, 0, descriptor, 0,
                         ctypes.addressof(buffer), len(HEADER))
        struct.pack_into("I", rings, tail_offset, 1)
        LIBC.syscall(IO_URING_ENTER, ring, 1, 0, 0, 0, 0)
        if not IS_CONTROL:
            entries[:ENTRY_SIZE] = bytes(ENTRY_SIZE)
        LIBC.syscall(IO_URING_ENTER, ring, 0, 1, 1, 0, 0)
        result = struct.unpack_from("i", rings, cqes_offset + 8)[0]
    os.close(ring)
    return result


def run_case():
    results = []
    with start_mounts("--size", "256M") as (_, a, b):
        for index in range(ROUND_COUNT):
            descriptor = os.open(f"{a}/file-{index}", os.O_WRONLY | os.O_CREAT)
            write_file(f"{b}/file-{index}", bytes(100))
            results.append(write_header(descriptor))
            os.close(descriptor)
    print(f"results of the writes, expected {len(HEADER)}: {results}")
    assert_correct(set(results) == {len(HEADER)})


if __name__ == "__main__":
    run_and_exit(run_case)
