#!/usr/bin/env python3
"""Measures the rates of docs/metadata-rates.md on a new cluster, one line for each."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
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
HOT_DIRECTORY = "hot-directory"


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


def read_replica_cpu_seconds(directory: Path) -> dict[str, float]:
    """Returns the CPU time of each metadata server of the cluster, by process id."""
    cpu_seconds = {}
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            command = (path / "cmdline").read_bytes()
            if b"metadata-server" in command and bytes(directory) in command:
                user_ticks, system_ticks = (path / "stat").read_text().split()[13:15]
                ticks = int(user_ticks) + int(system_ticks)
                cpu_seconds[path.name] = ticks / os.sysconf("SC_CLK_TCK")
    return cpu_seconds


def run_members(directory: Path, duration: float, *command: object) -> tuple[Any, float]:
    """Returns the report, and the busiest replica's median cores in its busiest seconds."""
    core_counts = []
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        previous, previous_time = read_replica_cpu_seconds(directory), time.monotonic()
        output = None
        while output is None:
            with suppress(subprocess.TimeoutExpired):
                output = process.communicate(timeout=1)[0]
            current, now = read_replica_cpu_seconds(directory), time.monotonic()
            core_counts.append(max(current[pid] - previous[pid] for pid in current)
                               / (now - previous_time))
            previous, previous_time = current, now
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, process.args, output)
    return json.loads(output), statistics.median(sorted(core_counts)[-max(1, int(duration)):])


def describe_report(report: Any) -> str:
    calls = " ".join(
        f"{name}={call['per_second']}/s,p50={call['p50_ms']}ms,p99={call['p99_ms']}ms,"
        f"max={call['max_ms']}ms"
        for name, call in report["calls"].items() if name in ("all", "create"))
    return (f"{report['store_operations_per_second']}/s "
            f"mutations={report['mutation_share']:.0%} "
            f"hits={report['cache_hits_per_second']}/s {calls}")


def measure_members(arguments: argparse.Namespace, names: list[str]) -> None:
    with run_cluster(arguments.build, "--mounts 0 --size 256G --arena-size 16M") as directory:
        if arguments.extents == "unwritten":
            # The scrubber would report every populated file as damaged.
            run_command(arguments.build / "arenafs", "scrub", "pause", "--config",
                        directory / "arenafs.toml")
        command = [arguments.build / "arenafs-member-bench", "--config",
                   directory / "arenafs.toml", "--duration", arguments.duration, "--runtimes", 12]
        run_command(*command, "populate", "--files", arguments.files,
                    "--extents", arguments.extents, "--workers", 32)
        for name in names * arguments.runs:
            report, core_count = run_members(directory, arguments.duration, *command,
                                             *MEMBER_CASES[name].split())
            print(name, describe_report(report), f"leader_cores={core_count:.1f}", flush=True)


def measure_hot_directory(arguments: argparse.Namespace) -> None:
    with run_cluster(arguments.build, "--mounts 8 --size 4G") as directory:
        output = run_command(arguments.build / "arenafs-bench", HOT_DIRECTORY,
                             *sorted(directory.glob("mnt/*")), "--threads", 4,
                             "--duration", arguments.duration)
        print(HOT_DIRECTORY, *(line for line in output.splitlines() if "creates:" in line))


def main() -> None:
    names = [*MEMBER_CASES, HOT_DIRECTORY]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build/release"))
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--extents", default="written", help="as for arenafs-member-bench")
    parser.add_argument("--runs", type=int, default=1, help="of each case with library members")
    parser.add_argument("--duration", type=float, default=5)
    parser.add_argument("--cases", nargs="+", choices=names, default=names)
    arguments = parser.parse_args()
    member_names = [name for name in arguments.cases if name in MEMBER_CASES]
    if member_names:
        measure_members(arguments, member_names)
    if HOT_DIRECTORY in arguments.cases:
        measure_hot_directory(arguments)


if __name__ == "__main__":
    main()
