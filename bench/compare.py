#!/usr/bin/python3
"""Runs arenafs-bench alternately on several file systems and prints a Markdown table.

Each SYSTEM is one argument: "NAME [VARIABLE=VALUE...] EXECUTABLE". See docs/benchmark.md.
"""

import argparse
import json
import os
import platform
import resource
import shlex
import signal
import subprocess
import sys
from collections.abc import Iterator, Sequence
from dataclasses import asdict
from pathlib import Path

from disk_limits import format_disk_limits, measure_disk_limits
from summary import Run, format_table, summarize_runs
from systems import (BUILD_DIRECTORY, Arenafs, CommandError, Layout, Relay, System,
                     add_system_arguments, run_new_cluster)

DEFAULT_BENCH_PATH = BUILD_DIRECTORY / "arenafs-bench"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_system_arguments(parser)
    add_argument = parser.add_argument
    add_argument("--workload", dest="workloads", action="append", metavar="'NAME [OPTION...]'",
                 help="arguments of arenafs-bench; repeatable (default: farm)")
    add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    add_argument("--duration", type=float, default=10, help="seconds (default: %(default)s)")
    add_argument("--warmup", type=float, help="seconds of an unmeasured run before each run")
    add_argument("--mounts", type=int, default=8, help="default: %(default)s")
    add_argument("--threads", type=int, default=4, help="per mount (default: %(default)s)")
    add_argument("--bench", type=Path, default=DEFAULT_BENCH_PATH, help="path of arenafs-bench")
    add_argument("--limits", action="store_true",
                 help="also run `stream` on the relay, and measure the disks")
    add_argument("--json", type=Path, help="also write the rows and every report to this file")
    arguments = parser.parse_args()
    arguments.workloads = arguments.workloads or ["farm"]
    if arguments.limits:
        arguments.systems.append(Relay("relay", arguments.bench.with_name("arenafs-relay"), {}))
    names = [system.name for system in arguments.systems]
    if not names or len(set(names)) < len(names):
        parser.error("--arenafs and --peer must give at least one system, with distinct names")
    if min(arguments.repeats, arguments.mounts) < 1:
        parser.error("--repeats and --mounts must be positive")
    if not all(workload.strip() for workload in arguments.workloads):
        parser.error("--workload must not be empty")
    return arguments


def get_process_cpu_seconds(process_ids: Sequence[int]) -> float:
    """Returns the CPU time of `process_ids` and of the terminated children of this process."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    tick_count = 0
    for process_id in process_ids:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        tick_count += sum(map(int, fields[11:15]))  # utime, stime, cutime, cstime
    return usage.ru_utime + usage.ru_stime + tick_count / TICKS_PER_SECOND


def get_machine_cpu_seconds() -> float:
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / TICKS_PER_SECOND


def run_bench(arguments: argparse.Namespace, layout: Layout, workload: str, *options: str) -> str:
    """Returns the JSON report, also if it has errors."""
    name, *workload_options = shlex.split(workload)
    command = [arguments.bench, name, *layout.get_mount_points(), "--json",
               "--threads", str(arguments.threads), *workload_options, *options]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace")
    if result.returncode not in (0, 1):
        raise CommandError(f"arenafs-bench {workload}: exit code {result.returncode}: "
                           f"{result.stderr}")
    return result.stdout


def measure_workload(
    arguments: argparse.Namespace, system: System, layout: Layout, workload: str, repeat_index: int
) -> Run:
    # A separate run keeps the creation of the inputs out of the measured CPU time.
    report = json.loads(run_bench(arguments, layout, workload, "--prepare-only"))
    if report["error_messages"]:
        raise CommandError(f"setup of {workload} failed: {report['error_messages'][0]}")

    if arguments.warmup:
        run_bench(arguments, layout, workload, "--duration", str(arguments.warmup))

    start_metrics = system.read_mount_metrics(layout)
    process_ids = system.get_process_ids(layout)
    start_cpu_seconds = get_process_cpu_seconds(process_ids)
    start_machine_cpu_seconds = get_machine_cpu_seconds()
    report = json.loads(run_bench(arguments, layout, workload, "--duration",
                                  str(arguments.duration), "--seed", str(repeat_index + 1)))
    return Run(system.name, workload, repeat_index, report,
               cpu_seconds=get_process_cpu_seconds(process_ids) - start_cpu_seconds,
               machine_cpu_seconds=get_machine_cpu_seconds() - start_machine_cpu_seconds,
               mount_metrics=dict(system.read_mount_metrics(layout) - start_metrics))


def measure_system(
    arguments: argparse.Namespace, system: System, repeat_index: int
) -> Iterator[Run]:
    """Runs every workload that `system` supports once, on one new cluster."""
    with run_new_cluster(arguments, system, arguments.mounts) as layout:
        for workload in filter(system.supports_workload, arguments.workloads):
            yield measure_workload(arguments, system, layout, workload, repeat_index)


def print_results(arguments: argparse.Namespace, runs: list[Run],
                  disk_limits: list[dict[str, float]], failures: list[str]) -> None:
    array = "a disk" if arguments.disk_dir else "tmpfs (huge=always)"
    conditions = (f"{os.cpu_count()} cores, Linux {platform.release()}, array on {array}, "
                  f"{arguments.mounts} mounts of {arguments.threads} threads, "
                  f"{arguments.repeats} runs of {arguments.duration:g} s")
    rows = summarize_runs(runs)
    print(f"{conditions}. Figures are median (worst run); counts are totals.\n")
    print(format_table(rows))
    if disk_limits:
        print(f"\n{format_disk_limits(disk_limits)}")
    for failure in failures:
        print(f"\nFailed: {failure}")
    if arguments.json:
        arguments.json.write_text(json.dumps({
            "conditions": conditions, "command": sys.argv, "failures": failures,
            "disk_limits": disk_limits,
            "rows": [asdict(row) for row in rows], "runs": [asdict(run) for run in runs]}))


def run_comparison() -> int:
    arguments = parse_arguments()
    # Like SIGINT, SIGTERM must stop the running cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    runs: list[Run] = []
    disk_limits: list[dict[str, float]] = []
    failures: list[str] = []
    try:
        for repeat_index in range(arguments.repeats):
            if arguments.limits:
                disk_limits.append(measure_disk_limits(arguments.state_dir, arguments.disk_dir))
            for system in arguments.systems:
                label = f"{system.name}, run {repeat_index + 1}"
                print(label, file=sys.stderr)
                try:
                    for run in measure_system(arguments, system, repeat_index):
                        runs.append(run)
                except (CommandError, OSError) as error:
                    failures.append(f"{label}: {error}")
                    print(error, file=sys.stderr)
    except KeyboardInterrupt:
        failures.append("interrupted by a signal")
    print_results(arguments, runs, disk_limits, failures)

    # Peers do not promise coherence, so their errors are results, not failures.
    arenafs_names = {system.name for system in arguments.systems if isinstance(system, Arenafs)}
    has_arenafs_error = any(
        run.report[name] for run in runs if run.system in arenafs_names
        for name in ("error_count", "wrong_byte_count", "stale_result_count"))
    return 1 if failures or has_arenafs_error else 0


if __name__ == "__main__":
    sys.exit(run_comparison())
