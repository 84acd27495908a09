#!/usr/bin/env python3
"""Measures the rates of docs/metadata-rates.md on a new cluster, one line for each."""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

MEMBER_CASES = {
    "lookups": "lookups --workers 32",
    "mutations": "mutations --workers 32",
    "studio": "mix --members 120 --rate 40000",
    "mix-120": "mix --members 120",
    "mix-1000": "mix --members 1000 --workers 8",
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


def describe_report(report: Any) -> str:
    calls = " ".join(
        f"{name}={call['per_second']}/s,p50={call['p50_ms']}ms,p99={call['p99_ms']}ms"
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
            report = json.loads(run_command(*command, *MEMBER_CASES[name].split()))
            print(name, describe_report(report), flush=True)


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
