"""Measures the disks under a file system: the sync rate of the log, and the array's bandwidth."""

import mmap
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from summary import Figure, format_figure
from systems import create_temporary_directory

TRANSFER_SIZE = 4 << 20
STREAMED_SIZE = 2 << 30


def measure_sync_rate(parent: Path, sync_count: int = 200) -> float:
    """Returns the serial 4 KiB overwrites with fdatasync per second."""
    block = random.randbytes(4096)
    with create_temporary_directory(parent) as directory, open(directory / "log", "wb", 0) as file:
        file.write(block * sync_count)
        os.fsync(file.fileno())
        start_time = time.monotonic()
        for index in range(sync_count):
            os.pwrite(file.fileno(), block, index * len(block))
            os.fdatasync(file.fileno())
        return sync_count / (time.monotonic() - start_time)


def transfer_file(path: Path, size: int, is_write: bool) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    with mmap.mmap(-1, TRANSFER_SIZE) as buffer:
        buffer.write(random.randbytes(4096) * (TRANSFER_SIZE // 4096))
        for offset in range(0, size, TRANSFER_SIZE):
            (os.pwritev if is_write else os.preadv)(descriptor, [buffer], offset)
    os.fdatasync(descriptor)
    os.close(descriptor)


def measure_stream_rates(parent: Path, stream_count: int) -> tuple[float, float]:
    """Returns the bytes per second of sequential O_DIRECT writes to new files, and of reads."""
    with create_temporary_directory(parent) as directory, ThreadPoolExecutor(stream_count) as pool:
        def measure_rate(is_write: bool) -> float:
            start_time = time.monotonic()
            list(pool.map(transfer_file, [directory / str(index) for index in range(stream_count)],
                          [STREAMED_SIZE // stream_count] * stream_count,
                          [is_write] * stream_count))
            return STREAMED_SIZE / (time.monotonic() - start_time)

        return measure_rate(is_write=True), measure_rate(is_write=False)


def measure_disk_limits(log_directory: Path, array_directory: Path | None) -> dict[str, float]:
    limits = {"log syncs/s": measure_sync_rate(log_directory)}
    if array_directory:
        write_rate, read_rate = measure_stream_rates(array_directory, stream_count=4)
        limits |= {"array write GB/s": write_rate / 1e9, "array read GB/s": read_rate / 1e9}
    return limits


def format_disk_limits(runs: list[dict[str, float]]) -> str:
    rates = {name: [run[name] for run in runs] for name in runs[0]}
    return "Disks: " + ", ".join(f"{format_figure(Figure.summarize(values, min))} {name}"
                                 for name, values in rates.items())
