#!/usr/bin/python3
"""Times `arenafs sync` of small files and of frames, from a tmpfs. See docs/sync.md.

Each SYSTEM is one argument: "NAME [VARIABLE=VALUE...] EXECUTABLE".
"""

import argparse
import json
import os
import random
import resource
import statistics
import subprocess
from collections import defaultdict
from functools import partial
from pathlib import Path
from typing import Any

from compare import get_process_cpu_seconds
from systems import (Arenafs, CommandError, Layout, System, add_layout_arguments, create_array,
                     parse_system, run_new_cluster)

FRAME_SIZE = 26_000_000
MAX_SMALL_FILE_SIZE = 8192
MAX_DIRECTORY_SIZE = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument("systems", nargs="+", metavar="SYSTEM", type=partial(parse_system, Arenafs))
    add_argument("--files", type=int, default=200_000, help="default: %(default)s")
    add_argument("--frames", type=int, default=400, help="of 26 MB (default: %(default)s)")
    add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    add_layout_arguments(parser)
    return parser.parse_args()


def create_small_files(root: Path, file_count: int) -> None:
    """The sizes of the files are uniform, and those of the directories log-uniform."""
    generator = random.Random(1)
    while file_count > 0:
        directory = root / str(generator.randrange(20)) / str(file_count)
        directory.mkdir(parents=True)
        for _ in range(min(file_count, int(MAX_DIRECTORY_SIZE ** generator.random()))):
            (directory / str(file_count)).write_bytes(
                generator.randbytes(generator.randint(1, MAX_SMALL_FILE_SIZE)))
            file_count -= 1


def create_frames(root: Path, frame_count: int) -> None:
    root.mkdir()
    data = memoryview(os.urandom(FRAME_SIZE + frame_count))
    for index in range(frame_count):
        (root / str(index)).write_bytes(data[index:index + FRAME_SIZE])


def run_sync(system: System, layout: Layout, source: Path, *flags: str) -> Any:
    result = subprocess.run(
        [system.executable, "sync", source, f"/{source.name}", "--json", *flags, "--config",
         layout.state_directory / "arenafs.toml"], capture_output=True, text=True,
        env={**os.environ, **system.environment})
    if result.returncode != 0:
        raise CommandError(f"sync of {source}: {result.stderr[-2000:]}")
    return json.loads(result.stdout)


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_sync(system: System, layout: Layout, source: Path, unit: str,
                 amount: float) -> dict[str, float]:
    """Copies and verifies `source`, which has `amount` of `unit`."""
    process_ids = system.get_process_ids(layout)
    start_seconds = get_child_cpu_seconds(), get_process_cpu_seconds(process_ids)
    copy = run_sync(system, layout, source)
    command_seconds = get_child_cpu_seconds() - start_seconds[0]
    total_seconds = get_process_cpu_seconds(process_ids) - start_seconds[1]
    check = run_sync(system, layout, source, "--verify")
    if check["unchanged"] != copy["copied"] or check["verified_bytes"] != copy["copied_bytes"]:
        raise CommandError(f"the copy of {source} is wrong: {check}")
    return {f"{unit}/s copied": amount / copy["seconds"],
            f"{unit}/s verified": amount / check["seconds"],
            f"cores of the command, {unit}": command_seconds / copy["seconds"],
            f"cores of the servers, {unit}": (total_seconds - command_seconds) / copy["seconds"]}


def main() -> None:
    arguments = parse_arguments()
    figures: defaultdict[tuple[str, str], list[float]] = defaultdict(list)
    with (create_array(arguments.state_dir, arguments.tmpfs_size, "never") as small_root,
          create_array(arguments.state_dir, arguments.tmpfs_size) as frame_root):
        create_small_files(small_root / "small", arguments.files)
        create_frames(frame_root / "frames", arguments.frames)
        workloads = [(small_root / "small", "files", arguments.files),
                     (frame_root / "frames", "GB", arguments.frames * FRAME_SIZE / 1e9)]
        for system in arguments.systems * arguments.repeats:
            with run_new_cluster(arguments, system, mount_count=0) as layout:
                for source, unit, amount in filter(lambda workload: workload[2], workloads):
                    for name, value in measure_sync(system, layout, source, unit, amount).items():
                        figures[name, system.name].append(value)
    for (name, system_name), values in sorted(figures.items()):
        print(f"{name}, {system_name}: median {statistics.median(values):.1f} of",
              *(f"{value:.1f}" for value in values))


if __name__ == "__main__":
    main()
