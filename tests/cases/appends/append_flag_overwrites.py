"""A container's RWF_APPEND on A overwrites B's closed append. Needs root and x86-64."""

import ctypes
import mmap
import os
import struct

from c_library import LIBC
from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit


ROUND_COUNT = 20


def append_with_io_uring(descriptor, data):
    parameters = ctypes.create_string_buffer(120)
    ring = LIBC.syscall(425, 1, parameters)
    tail_offset, cqes_offset = (
        struct.unpack_from("I", parameters, offset)[0] for offset in (44, 100)
    )
    buffer = ctypes.create_string_buffer(data)
    with mmap.mmap(ring, 4096) as rings, mmap.mmap(ring, 4096, offset=0x10000000) as entries:
        # Opcode 23 is IORING_OP_WRITE.
        struct.pack_into(
            "BBHiQQII",
            entries,
            0,
            23,
            0,
            0,
            descriptor,
            0,
            ctypes.addressof(buffer),
            len(data),
            os.RWF_APPEND,
        )
        struct.pack_into("I", rings, tail_offset, 1)
        LIBC.syscall(426, ring, 1, 1, 1, 0, 0)
        assert struct.unpack_from("i", rings, cqes_offset + 8)[0] == len(data)
    os.close(ring)


def append_with_pwritev2(descriptor, data):
    os.pwritev(descriptor, [data], 0, os.RWF_APPEND)


def count_lost_records(a, b, name, append_record, flags=0):
    descriptor = os.open(f"{a}/{name}", os.O_WRONLY | os.O_CREAT | flags)
    for index in range(ROUND_COUNT):
        with open(f"{b}/{name}", "ab") as file:
            file.write(b"B%06d\n" % index)
        append_record(descriptor, b"A%06d\n" % index)
        os.fsync(descriptor)
    os.close(descriptor)
    with open(f"{b}/{name}", "rb") as file:
        lost_count = 2 * ROUND_COUNT - len(set(file.read().split()))
    print(f"{name}: {lost_count} of {2 * ROUND_COUNT} acknowledged records lost")
    return lost_count


def run_case():
    with start_cluster_for_container(mounts=2, size="256M") as cluster:
        a, b = cluster.get_mount_paths()
        lost_count = count_lost_records(a, b, "pwritev2", append_with_pwritev2)
        lost_count += count_lost_records(
            a, b, "io_uring_with_O_APPEND", append_with_io_uring, os.O_APPEND
        )
        lost_count += count_lost_records(a, b, "io_uring", append_with_io_uring)
    print(f"lost records: {lost_count}")
    assert_correct(lost_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
