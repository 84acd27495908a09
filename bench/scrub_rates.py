#!/usr/bin/python3
"""Measures the scrubber's rate with and without a cap, and its effect on the p99 of `farm`.

See docs/scrubbing.md.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

from compare import get_process_cpu_seconds
from disk_limits import measure_stream_rates
from systems import BUILD_DIRECTORY, Arenafs, Layout, run_new_cluster

DEFAULT_CAP = 1_500_000_000
STREAM_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument("--build-dir", type=Path, default=BUILD_DIRECTORY, help="has the executables")
    add_argument("--disk-dir", type=Path, help="put the array in this directory, not on a tmpfs")
    add_argument("--stored-gib", type=int, default=4, help="besides farm's (default: %(default)s)")
    add_argument("--mounts", type=int, default=4, help="default: %(default)s")
    add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    add_argument("--duration", type=float, default=4, help="of each farm (default: %(default)s s)")
    add_argument("--rate", help="frames per second (default: a closed loop)")
    parser.set_defaults(state_dir=Path("/var/tmp"), tmpfs_size="50%")
    arguments = parser.parse_args()
    if min(arguments.stored_gib, arguments.mounts, arguments.repeats, arguments.duration) <= 0:
        parser.error("--stored-gib, --mounts, --repeats and --duration must be positive")
    arguments.size = f"{arguments.stored_gib + 12}G"
    return arguments


def write_file(path: Path, mebibyte_count: int) -> None:
    block = random.randbytes(1 << 20)
    with open(path, "wb") as file:
        for _ in range(mebibyte_count):
            file.write(block)
        file.flush()
        os.fsync(file.fileno())


class Measurement:
    def __init__(self, arguments: argparse.Namespace, layout: Layout) -> None:
        self.arguments = arguments
        self.layout = layout

    def run_scrub(self, *words: str) -> str:
        command = [self.arguments.build_dir / "arenafs", "scrub", *words,
                   "--config", self.layout.state_directory / "arenafs.toml"]
        return subprocess.check_output(command, text=True)

    def get_status(self) -> Any:
        return json.loads(self.run_scrub("status", "--json"))

    def run_farm(self, *options: str) -> Any:
        command = [self.arguments.build_dir / "arenafs-bench", "farm", "--json", *options,
                   *self.layout.get_mount_points()]
        return json.loads(subprocess.check_output(command))

    def store_data(self) -> None:
        self.run_farm("--prepare-only")
        mount_points = self.layout.get_mount_points()
        paths = [mount_points[index % len(mount_points)] / f"stored-{index}"
                 for index in range(4 * self.arguments.stored_gib)]
        with ThreadPoolExecutor(len(mount_points)) as executor:
            list(executor.map(write_file, paths, [256] * len(paths)))
        # Empties the queue of new extents, which would take a part of the cap.
        self.run_scrub("set", "--cap", "0")
        for _ in range(2):
            self.run_scrub("run", "--wait")

    def measure_pass_rate(self, cap: int) -> float:
        self.run_scrub("set", "--cap", str(cap))
        self.run_scrub("run", "--wait")
        status = self.get_status()
        start_time, end_time = (datetime.fromisoformat(status[key])
                                for key in ("start_time", "end_time"))
        return float(status["verified_bytes"] / (end_time - start_time).total_seconds())

    def measure_farm(self, is_scrubbing: bool) -> tuple[float, float]:
        """Returns the p99 in milliseconds, and the frames per second."""
        self.run_scrub("resume" if is_scrubbing else "pause")
        self.run_scrub("run")
        rate_options = ["--rate", self.arguments.rate] if self.arguments.rate else []
        report = self.run_farm("--duration", str(self.arguments.duration), *rate_options)
        frames = report["phases"]["frames"]
        return frames["p99_ms"], frames["operation_count"] / self.arguments.duration


def print_row(description: str, values: Sequence[float], unit: str, divisor: float = 1) -> float:
    """Prints the median and every value, and returns the median."""
    median = statistics.median(values)
    runs = " ".join(f"{value / divisor:.4g}" for value in values)
    print(f"{description}: {median / divisor:.4g} {unit} (runs: {runs})", flush=True)
    return median


def measure_rates(measurement: Measurement, repeats: int, process_ids: list[int]) -> None:
    device_rate = max(
        print_row(f"device, {count} stream(s)",
                  [measure_stream_rates(measurement.layout.data_directory, count)[1]],
                  "GB/s", 1e9)
        for count in (1, STREAM_COUNT))
    for cap, reference_name, reference in ((0, "the device", device_rate),
                                           (DEFAULT_CAP, "the cap", DEFAULT_CAP)):
        start_cpu_seconds = get_process_cpu_seconds(process_ids)
        rates = [measurement.measure_pass_rate(cap) for _ in range(repeats)]
        cpu_seconds = get_process_cpu_seconds(process_ids) - start_cpu_seconds
        gigabytes = repeats * measurement.get_status()["verified_bytes"] / 1e9
        rate = print_row(f"pass with cap={cap}", rates, "GB/s", 1e9)
        print(f"  {rate / reference:.1%} of {reference_name}, "
              f"{cpu_seconds / gigabytes:.2f} s of CPU per GB")


def measure_interference(measurement: Measurement, repeats: int) -> None:
    measurement.run_scrub("set", "--cap", str(DEFAULT_CAP), "--interval", "0")
    measurement.measure_farm(is_scrubbing=False)  # Warms up the caches and the LUN files.
    runs = [[measurement.measure_farm(is_scrubbing) for is_scrubbing in (False, True)]
            for _ in range(repeats)]
    medians = []
    for name, results in zip(("paused", "scrubbing"), zip(*runs)):
        latencies, frame_rates = zip(*results)
        medians.append(print_row(f"farm p99, {name}", latencies, "ms"))
        print_row(f"farm, {name}", frame_rates, "frames/s")
    print(f"  scrubbing changes the p99 by {medians[1] / medians[0] - 1:+.1%}")


def main() -> None:
    arguments = parse_arguments()
    system = Arenafs("arenafs", arguments.build_dir.resolve() / "arenafs", {})
    print(f"array on {'a disk' if arguments.disk_dir else 'tmpfs (huge=always)'}, "
          f"load average {os.getloadavg()[0]:.0f}")
    with run_new_cluster(arguments, system, arguments.mounts) as layout:
        measurement = Measurement(arguments, layout)
        measurement.store_data()
        measure_rates(measurement, arguments.repeats, system.get_process_ids(layout))
        measure_interference(measurement, arguments.repeats)


if __name__ == "__main__":
    main()
