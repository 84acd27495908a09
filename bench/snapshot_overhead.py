#!/usr/bin/python3
"""Measures `farm` in its steady state, without protection and with 24 snapshots and the trash.

The steady state has begun when each new snapshot deletes one, and the trash yields to the writers.
See docs/snapshots.md.
"""

import argparse
import json
import subprocess

from systems import BUILD_DIRECTORY, Arenafs, add_layout_arguments, run_new_cluster

SNAPSHOT_COUNT = 24
WARMUP_SECONDS = SNAPSHOT_COUNT + 2
STATUS_FIELDS = ("snapshot_count", "snapshot_bytes", "trash_bytes", "free_bytes")
COMMANDS_BY_MODE = {
    "unprotected": ["trash set / --keep 0s"],
    "protected": ["trash set / --keep 24h",
                  f"snapshot schedule / --every 1s --keep {SNAPSHOT_COUNT}"]}


def measure_mode(arguments: argparse.Namespace, mode: str) -> None:
    system = Arenafs("arenafs", BUILD_DIRECTORY / "arenafs", {})
    with run_new_cluster(arguments, system, mount_count=8) as layout:
        options = ["--json", "--config", str(layout.state_directory / "arenafs.toml")]
        farm = [str(BUILD_DIRECTORY / "arenafs-bench"), "farm", "--json",
                *map(str, layout.get_mount_points())]
        subprocess.check_output([*farm, "--prepare-only"])
        for command in COMMANDS_BY_MODE[mode]:
            system.run_executable(*command.split(), *options)
        end_second = WARMUP_SECONDS + arguments.duration
        report = json.loads(subprocess.check_output([*farm, "--duration", str(end_second + 1)]))
        status = json.loads(subprocess.check_output([system.executable, "status", *options]))
    timeline = report["phases"]["frames"]["timeline"]
    seconds = [second for second in timeline
               if WARMUP_SECONDS <= second["second"] - timeline[0]["second"] < end_second]
    counts = [second["operation_count"] for second in seconds]
    print(f"{mode}: {sum(counts) / arguments.duration:.1f} frames/s, slowest frame "
          f"{max(second['max_ms'] for second in seconds):.0f} ms, per second {counts},",
          *(f"{name}={status[name]}" for name in STATUS_FIELDS), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_layout_arguments(parser)
    parser.set_defaults(size="48G")
    parser.add_argument("--mode", choices=COMMANDS_BY_MODE, help="default: both, alternately")
    parser.add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--duration", type=int, default=14, help="seconds (default: %(default)s)")
    arguments = parser.parse_args()
    for _ in range(arguments.repeats):
        for mode in [arguments.mode] if arguments.mode else COMMANDS_BY_MODE:
            measure_mode(arguments, mode)


if __name__ == "__main__":
    main()
