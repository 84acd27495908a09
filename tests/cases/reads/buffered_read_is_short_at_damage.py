"""A read that reaches damaged data returns wrong bytes, or a count that no EIO follows (P4).

The kernel splits a buffered or a large read, and returns the bytes before the failed part.
"""

import errno
import os
from collections.abc import Callable

from case_calls import run_aio_request
from case_faults import restart_mount_with_prefix
from case_setup import assert_correct, run_and_exit, start_cluster
from fault_cluster import KIB
from scenarios.damaged_frame import DAMAGE_OFFSET, FILE_SIZE, write_damaged_frame

IOCB_CMD_PREAD = 0
Reader = Callable[[int, int, int], bytes]


def read_asynchronously(descriptor: int, length: int, offset: int) -> bytes:
    buffer = bytearray(length)
    result = run_aio_request(IOCB_CMD_PREAD, descriptor, buffer, offset)
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return bytes(buffer[:result])


def read_with_preadv(descriptor: int, length: int, offset: int) -> bytes:
    buffers = [bytearray(length // 2), bytearray(length - length // 2)]
    size = os.preadv(descriptor, buffers, offset)
    return b"".join(buffers)[:size]


def read_with_readv(descriptor: int, length: int, offset: int) -> bytes:
    buffers = [bytearray(length // 2), bytearray(length - length // 2)]
    os.lseek(descriptor, offset, os.SEEK_SET)
    size = os.readv(descriptor, buffers)
    return b"".join(buffers)[:size]


def read_with_read(descriptor: int, length: int, offset: int) -> bytes:
    os.lseek(descriptor, offset, os.SEEK_SET)
    return os.read(descriptor, length)


def is_damage_reported(descriptor: int, read_range: Reader, expected_data: bytes) -> bool:
    """Requires EIO from the first or the second read, and only intact bytes before it."""
    data = b""
    try:
        for _ in range(2):
            data += read_range(descriptor, FILE_SIZE - len(data), len(data))
    except OSError as error:
        return error.errno == errno.EIO and expected_data[:DAMAGE_OFFSET].startswith(data)
    return False


def run_case() -> None:
    outcomes = {}
    with start_cluster(mounts=2, size="64M") as cluster:
        data = write_damaged_frame(cluster)
        for variables in ([], ["ARENAFS_BASELINE_KERNEL=1"]):
            restart_mount_with_prefix(cluster, "env", *variables)
            for flags in (0, os.O_DIRECT):
                for read_range in (os.pread, read_with_read, read_with_readv, read_with_preadv,
                                   read_asynchronously):
                    descriptor = os.open(cluster.get_mount_path(0) / "frame", os.O_RDONLY | flags)
                    outcomes[f"{variables} {flags=} {read_range.__name__}"] = (
                        os.pread(descriptor, 256 * KIB, 0) == data[:256 * KIB]
                        and is_damage_reported(descriptor, read_range, data))
                    os.close(descriptor)
    print(f"{outcomes=}")
    assert_correct(all(outcomes.values()))


if __name__ == "__main__":
    run_and_exit(run_case)
