#!/usr/bin/env python3
"""Measures the rates of docs/metadata-rates.md on a new cluster, one line for each."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

MEMBER_CASES = {
    "lookups": "lookups --workers 32",
    "mutations": "mutations --workers 32",
    "studio": "mix --members 120 --rate 40000",
    "mix-120": "mix --members 120",
    "mix-1000": "mix --members 1000 --workers 8",
    "skewed-1000": "mix --members 1000 --workers 8 --hot-share 0.5",
    "poll-1000": "poll --members 1000 --workers 1 --rate 3000",
}
PEAK_CASE = "skewed-1000"
# An open loop at 70% of the rate of PEAK_CASE.
LEADER_KILL = "leader-kill"
HOT_DIRECTORY = "hot-directory"
MEMBER_CLUSTER_FLAGS = "--mounts 0 --size 256G --arena-size 16M"
FAILURE_KEYS = ("error_count", "wrong_result_count", "fence_count")
TIMEOUT_SECONDS = 120


def run_command(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, text=True,
                          stdout=subprocess.PIPE).stdout


@contextmanager
def run_cluster(build_directory: Path, flags: str) -> Iterator[Path]:
    """Keeps the logs on the disk of /var/tmp and the array in memory."""
    arenafs = build_directory / "arenafs"
    with (tempfile.TemporaryDirectory(dir="/var/tmp") as directory,
          tempfile.TemporaryDirectory(dir="/dev/shm") as array_directory):
        run_command(arenafs, "cluster", "up", directory, "--data-dir", array_directory,
                    *flags.split())
        try:
            yield Path(directory)
        finally:
            run_command(arenafs, "cluster", "down", directory)


class Cluster:
    """A running cluster without mounts, and the members of the same build."""

    def __init__(self, build_directory: Path, directory: Path) -> None:
        self.build_directory = build_directory
        self.directory = directory
        # The calls per second of the latest closed loop of PEAK_CASE.
        self.peak_rate = 0.0

    def make_command(self, program: str, *arguments: object) -> list[str]:
        return list(map(str, [self.build_directory / program, *arguments, "--config",
                              self.directory / "arenafs.toml"]))

    def list_pids(self, prefix: str = "") -> list[int]:
        return [int(path.read_text()) for path in self.directory.glob(f"run/{prefix}*.pid")]

    def send_signal(self, signal_number: int, prefix: str = "") -> None:
        for pid in self.list_pids(prefix):
            os.kill(pid, signal_number)

    def wait_for_leader(self) -> str:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            result = subprocess.run(self.make_command("arenafs", "status", "--json"),
                                    stdout=subprocess.PIPE)
            if leader := json.loads(result.stdout)["leader"]:
                return str(leader)
        raise TimeoutError(f"{self.directory} has no leader after {TIMEOUT_SECONDS} s")

    def populate_files(self, file_count: int, extents: str) -> None:
        if extents == "unwritten":
            # The scrubber would report every populated file as damaged.
            run_command(*self.make_command("arenafs", "scrub", "pause"))
        run_command(*self.make_command("arenafs-member-bench", "populate", "--files", file_count,
                                       "--extents", extents, "--workers", 32, "--runtimes", 12))

    def read_cpu_seconds(self) -> dict[int, float]:
        """Returns the CPU time of each live metadata server, by process id."""
        cpu_seconds = {}
        for pid in self.list_pids("metadata"):
            with suppress(OSError):
                ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
                cpu_seconds[pid] = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        return cpu_seconds

    def run_members(self, options: str, duration: float) -> Any:
        """Returns the report, with two more keys that cover the run's busiest seconds."""
        samples = []
        command = self.make_command("arenafs-member-bench", *options.split(), "--duration",
                                    duration, "--runtimes", 12)
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            previous, previous_time = self.read_cpu_seconds(), time.monotonic()
            output = None
            while output is None:
                with suppress(subprocess.TimeoutExpired):
                    output = process.communicate(timeout=1)[0]
                current, now = self.read_cpu_seconds(), time.monotonic()
                cpu_seconds = max(current[pid] - previous[pid] for pid in current)
                samples.append((cpu_seconds / (now - previous_time),
                                any(self.directory.glob("metadata-*/snapshot.taking"))))
                previous, previous_time = current, now
        if not output:
            raise subprocess.CalledProcessError(process.returncode, command)
        core_counts, checkpoint_flags = zip(*sorted(samples)[-max(1, int(duration)):])
        return json.loads(output) | {"leader_cores": statistics.median(core_counts),
                                     "checkpoint_seconds": sum(checkpoint_flags)}

    def run_case(self, name: str, duration: float) -> Any:
        leader = self.wait_for_leader()
        if name != LEADER_KILL:
            report = self.run_members(MEMBER_CASES[name], duration)
            if name == PEAK_CASE:
                self.peak_rate = report["calls"]["all"]["per_second"]
            return report
        killer = threading.Timer(duration / 2, self.send_signal, (signal.SIGKILL, leader))
        killer.start()
        try:
            report = self.run_members(f"{MEMBER_CASES[PEAK_CASE]} --rate {0.7 * self.peak_rate}",
                                      duration)
        finally:
            killer.cancel()
        start_time = time.monotonic()
        run_command(self.build_directory / "arenafs", "cluster", "up", self.directory)
        return report | {"restart_seconds": time.monotonic() - start_time}


def describe_report(report: Any) -> str:
    calls = report["calls"]["all"]
    text = (f"{report['store_operations_per_second']}/s mutations={report['mutation_share']:.0%} "
            f"hits={report['cache_hits_per_second']}/s p50={calls['p50_ms']}ms "
            f"p99={calls['p99_ms']}ms max={calls['max_ms']}ms "
            f"leader_cores={report['leader_cores']:.1f} "
            f"checkpoint_seconds={report['checkpoint_seconds']}")
    text += "".join(f" {key}={report[key]}" for key in FAILURE_KEYS if report[key])
    if "restart_seconds" in report:
        text += (f" restart_seconds={report['restart_seconds']:.1f} "
                 f"p99_ms_by_second={report.get('p99_ms_by_second')}")
    return text


def measure_members(arguments: argparse.Namespace, names: list[str]) -> bool:
    """Returns whether every run was free of errors, wrong results and fences."""
    is_clean = True
    with ExitStack() as stack:
        clusters = [Cluster(build, stack.enter_context(run_cluster(build, MEMBER_CLUSTER_FLAGS)))
                    for build in arguments.build]
        with ThreadPoolExecutor() as executor:
            for future in [executor.submit(cluster.populate_files, arguments.files,
                                           arguments.extents) for cluster in clusters]:
                future.result()
        for cluster in clusters:
            stack.callback(cluster.send_signal, signal.SIGCONT)
        for cluster in clusters * arguments.runs:
            # The checkpoints of another cluster would share the disk.
            for other in clusters:
                other.send_signal(signal.SIGCONT if other is cluster else signal.SIGSTOP)
            for name in names:
                report = cluster.run_case(name, arguments.duration)
                is_clean &= not any(report[key] for key in FAILURE_KEYS)
                print(cluster.build_directory, name, describe_report(report), flush=True)
    return is_clean


def measure_hot_directory(build_directory: Path, duration: float) -> None:
    with run_cluster(build_directory, "--mounts 8 --size 4G") as directory:
        output = run_command(build_directory / "arenafs-bench", HOT_DIRECTORY,
                             *sorted(directory.glob("mnt/*")), "--threads", 4,
                             "--duration", duration)
        print(build_directory, HOT_DIRECTORY,
              *(line for line in output.splitlines() if "creates:" in line))


def main() -> int:
    names = [*MEMBER_CASES, LEADER_KILL, HOT_DIRECTORY]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, nargs="+", default=[Path("build/release")],
                        help="several take turns, each with a cluster of its own")
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--extents", default="written", help="as for arenafs-member-bench")
    parser.add_argument("--runs", type=int, default=1, help="of each case with library members")
    parser.add_argument("--duration", type=float, default=5)
    parser.add_argument("--cases", nargs="+", choices=names, default=names)
    arguments = parser.parse_args()
    cases = arguments.cases
    if LEADER_KILL in cases and PEAK_CASE not in cases[:cases.index(LEADER_KILL)]:
        parser.error(f"{LEADER_KILL} must follow {PEAK_CASE}, whose rate it uses")
    member_names = [name for name in cases if name != HOT_DIRECTORY]
    is_clean = not member_names or measure_members(arguments, member_names)
    if HOT_DIRECTORY in cases:
        for build_directory in arguments.build:
            measure_hot_directory(build_directory, arguments.duration)
    return 0 if is_clean else 1


if __name__ == "__main__":
    sys.exit(main())
