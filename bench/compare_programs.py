#!/usr/bin/python3
"""Times ordinary programs on a local disk and on several file systems; prints a Markdown table.

Each SYSTEM is one argument: "NAME [VARIABLE=VALUE...] EXECUTABLE". See docs/benchmark.md.
"""

import argparse
import os
import signal
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from applications import list_applications
from programs import (Program, WrongResultError, create_inputs, list_programs, list_tree,
                      run_program, sync_tree)
from systems import (Arenafs, CommandError, System, add_system_arguments,
                     create_temporary_directory, run_new_cluster)

LOCAL_DISK = "local disk"
# The programs run on the first four mounts, and their results are checked on the last.
MOUNT_COUNT = 5

# Elapsed seconds, or the reason for a failure.
Outcome = float | str


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_system_arguments(parser)
    parser.add_argument("--repeats", type=int, default=1, help="default: %(default)s")
    parser.add_argument("--modules", type=int, default=60,
                        help="each has three source files (default: %(default)s)")
    parser.add_argument("--applications", type=Path, metavar="PREFIX",
                        help="also time a studio's programs from this conda environment")
    arguments = parser.parse_args()
    names = [system.name for system in arguments.systems] + [LOCAL_DISK]
    if len(set(names)) < len(names):
        parser.error("the names of --arenafs and --peer must be distinct")
    if min(arguments.repeats, arguments.modules) < 1:
        parser.error("--repeats and --modules must be positive")
    return arguments


@contextmanager
def provide_mounts(arguments: argparse.Namespace, system: System | None) -> Iterator[list[Path]]:
    """Yields the roots of a new file system. Without `system`, each is one local directory."""
    if system is None:
        with create_temporary_directory(arguments.state_dir) as directory:
            yield [directory] * MOUNT_COUNT
    else:
        with run_new_cluster(arguments, system, MOUNT_COUNT) as layout:
            yield layout.get_mount_points()


def measure_program(program: Program, mounts: Sequence[Path]) -> Outcome:
    try:
        start_time = time.monotonic()
        output = run_program(mounts[program.mount_index], *program.command)
        elapsed_seconds = time.monotonic() - start_time
        if program.output_directory:
            sync_tree(mounts[program.mount_index] / program.output_directory)
        program.check_result(mounts[-1], output)
        return elapsed_seconds
    except (CommandError, WrongResultError, OSError, subprocess.TimeoutExpired) as error:
        print(f"  {program.name}: {error}", file=sys.stderr)
        return "wrong" if isinstance(error, WrongResultError) else "failed"


def format_cell(outcomes: Sequence[Outcome]) -> str:
    """Returns the first failure, or the median in milliseconds, with the worst of several runs."""
    milliseconds = [outcome * 1000 for outcome in outcomes if isinstance(outcome, float)]
    if len(milliseconds) < len(outcomes):
        return next(outcome for outcome in outcomes if isinstance(outcome, str))
    worst_suffix = f" ({max(milliseconds):.0f})" if len(milliseconds) > 1 else ""
    return f"{statistics.median(milliseconds):.0f}{worst_suffix}"


def format_table(outcomes: dict[str, dict[str, list[Outcome]]]) -> str:
    """Formats `outcomes`, whose keys are the program's name, then the system's name."""
    system_names = list(next(iter(outcomes.values())))
    rows = [["ms", *system_names], ["---", *["--:"] * len(system_names)]]
    rows += [[name, *map(format_cell, row.values())] for name, row in outcomes.items()]
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def measure_system(
    arguments: argparse.Namespace, system: System | None, programs: Sequence[Program]
) -> list[Outcome]:
    try:
        with provide_mounts(arguments, system) as mounts:
            return [measure_program(program, mounts) for program in programs]
    except (CommandError, OSError) as error:
        print(error, file=sys.stderr)
        return ["failed"] * len(programs)


def run_comparison() -> int:
    arguments = parse_arguments()
    # Like SIGINT, SIGTERM must stop the running cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    outcomes: dict[str, dict[str, list[Outcome]]] = defaultdict(lambda: defaultdict(list))
    exit_code = 0
    with create_temporary_directory(arguments.state_dir) as input_directory:
        programs = list_programs(create_inputs(input_directory, arguments.modules))
        if arguments.applications:
            programs += list_applications(input_directory, arguments.applications.resolve())
        entry_count = len(list_tree(input_directory / "tree"))
        for system in [None, *arguments.systems] * arguments.repeats:
            name = system.name if system else LOCAL_DISK
            print(name, file=sys.stderr)
            for program, outcome in zip(programs, measure_system(arguments, system, programs)):
                outcomes[program.name][name].append(outcome)
                # The failures of peers are only tabulated.
                if isinstance(outcome, str) and (system is None or isinstance(system, Arenafs)):
                    exit_code = 1
    runs = f"median (worst) of {arguments.repeats} runs" if arguments.repeats > 1 else "one run"
    print(f"{os.cpu_count()} cores, array on {'a disk' if arguments.disk_dir else 'tmpfs'}, "
          f"{entry_count} entries, {runs}.\n\n{format_table(outcomes)}")
    return exit_code


if __name__ == "__main__":
    try:
        sys.exit(run_comparison())
    except CommandError as setup_error:
        sys.exit(str(setup_error))
