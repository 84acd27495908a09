#!/usr/bin/python3
"""Measures open-loop `farm` at half of its peak rate, with a mount paused or the leader killed.

See journal/speed-of-0.1.0.md.
"""

import argparse
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from typing import Any

from summary import Figure, format_figure
from systems import BUILD_DIRECTORY, Arenafs, Layout, add_layout_arguments, run_new_cluster

FAULT_SECOND = 4
RECOVERY_SECONDS = 5
PAUSE_SECONDS = 10


class Measurement:
    def __init__(self, system: Arenafs, layout: Layout) -> None:
        self.system = system
        self.layout = layout

    def send_signal(self, name: str, signal_number: int) -> None:
        os.kill(int((self.layout.state_directory / f"run/{name}.pid").read_text()), signal_number)

    def pause_mount(self) -> None:
        self.send_signal("mount-0", signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        self.send_signal("mount-0", signal.SIGCONT)

    def kill_leader(self) -> None:
        status = subprocess.check_output([self.system.executable, "status", "--json", "--config",
                                          self.layout.state_directory / "arenafs.toml"])
        self.send_signal(json.loads(status)["leader"], signal.SIGKILL)

    def start_farm(self, *options: str) -> subprocess.Popen[bytes]:
        command = [str(BUILD_DIRECTORY / "arenafs-bench"), "farm", "--json", *options,
                   *map(str, self.layout.get_mount_points())]
        return subprocess.Popen(command, stdout=subprocess.PIPE)

    def measure_peak_rate(self) -> float:
        report = json.loads(self.start_farm("--duration", "5").communicate()[0])
        return float(report["phases"]["frames"]["operations_per_second"])

    def measure_fault(self, rate: float, inject_fault: Callable[[], None]) -> dict[str, float]:
        """Returns figures of all mounts but mount-0, which reads back no frame of the others."""
        farm = self.start_farm("--rate", str(rate), "--exclude-reader", "0",
                               "--duration", str(FAULT_SECOND + PAUSE_SECONDS + 2))
        time.sleep(FAULT_SECOND)
        fault_time = time.time()
        inject_fault()
        report = json.loads(farm.communicate()[0])
        self.system.start_cluster(self.layout)
        mounts: list[Any] = [report["phases"]["frames"]["mounts"][str(path)]
                             for path in self.layout.get_mount_points()[1:]]
        recovered_second = fault_time + RECOVERY_SECONDS - report["start_unix_seconds"]
        return {
            "Worst p99 of a mount, ms": max(mount["p99_ms"] for mount in mounts),
            "Slowest frame, ms": max(mount["max_ms"] for mount in mounts),
            f"Slowest frame from {RECOVERY_SECONDS} s after the fault, ms": max(
                second["max_ms"] for mount in mounts for second in mount["timeline"]
                if second["second"] + 1 > recovered_second),
            "Errors": sum(mount["error_count"] for mount in mounts) + report["wrong_byte_count"],
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_layout_arguments(parser)
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    arguments = parser.parse_args()
    system = Arenafs("arenafs", BUILD_DIRECTORY / "arenafs", {})
    with run_new_cluster(arguments, system, mount_count=8) as layout:
        measurement = Measurement(system, layout)
        rate = max(measurement.measure_peak_rate() for _ in range(2)) / 2
        faults: dict[str, Callable[[], None]] = {
            "None": lambda: None, "A mount paused": measurement.pause_mount,
            "The leader killed": measurement.kill_leader}
        runs = [{name: measurement.measure_fault(rate, faults[name]) for name in faults}
                for _ in range(arguments.repeats)]
    columns = list(runs[0]["None"])
    print(f"{rate:.0f} frames/s. Figures are median (worst run).\n")
    print(f"| Fault | {' | '.join(columns)} |\n|---|{'--:|' * len(columns)}")
    for name in faults:
        figures = [Figure.summarize([run[name][column] for run in runs], max) for column in columns]
        print(f"| {name} | {' | '.join(map(format_figure, figures))} |")


if __name__ == "__main__":
    main()
