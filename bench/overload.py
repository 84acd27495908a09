#!/usr/bin/python3
"""Measures a cluster whose disks a preloaded library limits. See docs/flow-control.md."""

import argparse
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import count
from pathlib import Path

from summary import Figure, format_figure
from systems import BUILD_DIRECTORY, Arenafs, create_temporary_directory, parse_system

MB = 1_000_000
MIB = 1 << 20
CONTENT = os.urandom(MIB)
FILE_SIZE = 14 * MIB
INPUT_SIZE = 128 * MIB
SHORT_READ_SIZE = 64 << 10
MOUNT_COUNT = 4

Results = dict[str, float]


class Load:
    """Closed-loop threads on the mounts of one cluster."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.is_stopping = False
        self.write_sizes: list[int] = []
        self.read_seconds: list[float] = []
        self.errors: list[OSError] = []
        self._file_indexes = count()

    def get_path(self, mount_index: int, name: str) -> Path:
        return self.directory / "cluster/mnt" / str(mount_index % MOUNT_COUNT) / name

    def limit_disk(self, server_index: int, bytes_per_second: int) -> None:
        process_id = int((self.directory / f"cluster/run/block-{server_index}.pid").read_text())
        (self.directory / "rate").write_text(str(bytes_per_second))
        (self.directory / "rate").rename(self.directory / str(process_id))

    def write_file(self, mount_index: int) -> None:
        with open(self.get_path(mount_index, str(next(self._file_indexes))), "wb", 0) as file:
            while file.tell() < FILE_SIZE and not self.is_stopping:
                self.write_sizes.append(file.write(CONTENT))

    def read_short_range(self) -> None:
        """Reads through a mount that also writes. The stride avoids every cache of the mount."""
        offset = len(self.read_seconds) * 33 * SHORT_READ_SIZE % INPUT_SIZE
        start_time = time.monotonic()
        try:
            with open(self.get_path(1, "input"), "rb", 0) as file:
                data = os.pread(file.fileno(), SHORT_READ_SIZE, offset)
            if data != CONTENT[offset % MIB:][:SHORT_READ_SIZE]:
                raise OSError(f"wrong data at offset={offset}")
        finally:
            self.read_seconds.append(time.monotonic() - start_time)
        time.sleep(0.1)

    def repeat_call(self, function: Callable[[], None]) -> None:
        while not self.is_stopping:
            try:
                function()
            except OSError as error:
                self.errors.append(error)

    @contextmanager
    def run_threads(self, writer_count: int) -> Iterator[None]:
        with ThreadPoolExecutor(writer_count + 1) as pool:
            pool.submit(self.repeat_call, self.read_short_range)
            for index in range(writer_count):
                pool.submit(self.repeat_call, partial(self.write_file, index))
            try:
                yield
            finally:
                self.is_stopping = True


def measure_saturation(load: Load, seconds: float) -> float:
    """192 writers on two servers of 20 MB/s. Returns the bytes per second up to the last close."""
    start_time = time.monotonic()
    with load.run_threads(192):
        time.sleep(seconds)
    return sum(load.write_sizes) / (time.monotonic() - start_time)


def measure_slow_server(load: Load, seconds: float) -> float:
    """12 writers on four servers of 40 MB/s. Returns the rate from 5 s after one slows to 4."""
    with load.run_threads(12):
        time.sleep(3)
        load.limit_disk(0, 4 * MB)
        time.sleep(5)
        start_size = sum(load.write_sizes)
        time.sleep(seconds)
        return (sum(load.write_sizes) - start_size) / seconds


# The measurement, the number of block servers, the rate of each, and the arena size.
CASES = {"saturation": (measure_saturation, 2, 20 * MB, "64M"),
         "slow-server": (measure_slow_server, 4, 40 * MB, "16M")}


def run_case(arguments: argparse.Namespace, system: Arenafs, name: str) -> Results:
    measure, server_count, server_rate, arena_size = CASES[name]
    with create_temporary_directory(arguments.disk_dir) as directory:
        system = Arenafs(system.name, system.executable, {
            **system.environment, "LD_PRELOAD": str(BUILD_DIRECTORY / "libslow_disk.so"),
            "ARENAFS_DISK_MODE": arguments.mode, "ARENAFS_DISK_RATE_DIRECTORY": str(directory)})
        load = Load(directory)
        try:
            system.run_executable(
                "cluster", "up", directory / "cluster", "--mounts", str(MOUNT_COUNT), "--size",
                "32G", "--block-servers", str(server_count), "--arena-size", arena_size)
            # Its lowest rate of 32 MiB/s is negligible on a real array, but not on this one.
            system.run_executable("scrub", "pause", "--config", directory / "cluster/arenafs.toml")
            for index in range(server_count):
                load.limit_disk(index, server_rate)
            load.get_path(0, "input").write_bytes(CONTENT * (INPUT_SIZE // MIB))
            rate = measure(load, arguments.duration)
        finally:
            system.run_executable("cluster", "down", directory / "cluster")
    return {"Goodput, MB/s": rate / MB, "Slowest 64 KiB read, ms": 1000 * max(load.read_seconds),
            "Failed calls": len(load.errors)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument("--arenafs", action="append", metavar="'NAME EXECUTABLE'",
                 type=partial(parse_system, Arenafs), help="repeatable; default: this build")
    add_argument("--case", action="append", choices=CASES, help="repeatable; default: all")
    add_argument("--mode", choices=["cached", "direct"], default="cached",
                 help="whether fdatasync or pwrite waits for the disk (default: %(default)s)")
    add_argument("--duration", type=float, default=20, help="in seconds (default: %(default)s)")
    add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    add_argument("--disk-dir", type=Path, default=Path("/var/tmp"), help="default: %(default)s")
    arguments = parser.parse_args()
    systems = arguments.arenafs or [Arenafs("arenafs", BUILD_DIRECTORY / "arenafs", {})]
    rows = [(name, system) for name in arguments.case or CASES for system in systems]
    runs = [[run_case(arguments, system, name) for name, system in rows]
            for _ in range(arguments.repeats)]
    columns = list(runs[0][0])
    print("Figures are median (worst run).\n")
    print(f"| Case | System | {' | '.join(columns)} |\n|---|---|{'--:|' * len(columns)}")
    for index, (name, system) in enumerate(rows):
        figures = [Figure.summarize([run[index][column] for run in runs],
                                    min if column == columns[0] else max) for column in columns]
        print(f"| {name} | {system.name} | {' | '.join(map(format_figure, figures))} |")


if __name__ == "__main__":
    main()
