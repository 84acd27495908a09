#!/usr/bin/python3
"""Measures what each value of kernel_cache gains readers and costs writers.

See docs/kernel-cache.md.
"""

import argparse
import json
import statistics
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from systems import BUILD_DIRECTORY, Arenafs, Layout, create_temporary_directory, run_new_cluster

MODES = ("none", "directories")
LOCAL_DISK = "local disk"
# Six directories are searched, as in `job-start`.
DIRECTORY = "show/sequence/shot/python/package"
# Every timeout has reached its maximum by then.
WARMUP_SECONDS = 2.5

Results = Iterator[tuple[str, float]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument("--build-dir", type=Path, default=BUILD_DIRECTORY, help="has the executables")
    add_argument("--repeats", type=int, default=3, help="default: %(default)s")
    add_argument("--duration", type=float, default=4, help="of a workload (default: %(default)s s)")
    parser.set_defaults(state_dir=Path("/var/tmp"), disk_dir=None, tmpfs_size="50%", size="12G")
    arguments = parser.parse_args()
    if min(arguments.repeats, arguments.duration) <= 0:
        parser.error("--repeats and --duration must be positive")
    return arguments


def create_module(root: Path) -> Path:
    (root / DIRECTORY).mkdir(parents=True)
    (root / DIRECTORY / "module.py").touch()
    return root / DIRECTORY / "module.py"


def measure_stats(arguments: argparse.Namespace, root: Path) -> Results:
    path = create_module(root)
    executable = arguments.build_dir / "arenafs-repeated-stat"
    for name, target in (("present", path), ("absent", path.with_name("absent.py"))):
        yield f"`stat`, {name}, µs", float(subprocess.check_output([executable, target]))


def measure_change(name: str, path: Path, change: Callable[[], object]) -> Results:
    """Calls `change` while a thread repeats a stat of `path`."""
    is_stopped = threading.Event()
    longest_seconds = [0.0]

    def repeat_stat() -> None:
        while not is_stopped.wait(0.001):
            start_time = time.monotonic()
            path.exists()
            longest_seconds[0] = max(longest_seconds[0], time.monotonic() - start_time)

    reader = threading.Thread(target=repeat_stat)
    reader.start()
    time.sleep(WARMUP_SECONDS)
    start_time = time.monotonic()
    change()
    yield f"{name}: writer, ms", (time.monotonic() - start_time) * 1000
    time.sleep(0.02)
    is_stopped.set()
    reader.join()
    yield f"{name}: slowest `stat`, ms", longest_seconds[0] * 1000


def measure_changes(layout: Layout) -> Results:
    read_path, path = (root / DIRECTORY / "module.py" for root in layout.get_mount_points()[:2])
    yield from measure_change("`chmod` of the file", read_path, lambda: path.chmod(0o600))
    yield from measure_change("Rename of its directory", read_path,
                              lambda: path.parent.rename(path.parent.with_name("moved")))


def measure_workloads(arguments: argparse.Namespace, layout: Layout) -> Results:
    for workload, phase_name in (("job-start", "jobs"), ("farm", "frames")):
        report = json.loads(subprocess.check_output(
            [arguments.build_dir / "arenafs-bench", workload, "--json",
             "--duration", str(arguments.duration), *layout.get_mount_points()]))
        phase = report["phases"][phase_name]
        yield f"`{workload}`, {phase_name}/s", phase["operations_per_second"]
        if "publications" in report["phases"]:
            yield "Publication in `job-start`, p99 ms", report["phases"]["publications"]["p99_ms"]


def measure_mode(arguments: argparse.Namespace, mode: str) -> Results:
    if mode == LOCAL_DISK:
        with create_temporary_directory(arguments.state_dir) as directory:
            # As deep as a mount point.
            yield from measure_stats(arguments, directory / "mnt/0")
        return
    system = Arenafs("arenafs", arguments.build_dir.resolve() / "arenafs", {})
    with run_new_cluster(arguments, system, mount_count=8) as layout:
        system.stop_cluster(layout)
        with open(layout.state_directory / "arenafs.toml", "a") as config:
            config.write(f'\n[mount]\nkernel_cache = "{mode}"\n')
        system.run_executable("cluster", "up", layout.state_directory)
        yield from measure_stats(arguments, layout.get_mount_points()[0])
        yield from measure_changes(layout)
        yield from measure_workloads(arguments, layout)


def format_cell(values: list[float]) -> str:
    if not values:
        return ""
    return f"{statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})"


def main() -> None:
    arguments = parse_arguments()
    columns = (LOCAL_DISK, *MODES)
    rows: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for mode in columns * arguments.repeats:
        for description, value in measure_mode(arguments, mode):
            rows[description][mode].append(value)
    print(f"| Median (range) | {' | '.join(columns)} |\n|---|{'--:|' * len(columns)}")
    for description, row in rows.items():
        print(f"| {description} | {' | '.join(format_cell(row[mode]) for mode in columns)} |")


if __name__ == "__main__":
    main()
