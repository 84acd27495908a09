"""Drives data_workload.py: programs with and without the preload library, and snapshots."""

import errno
import os
import random
import subprocess
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import data_workload
from data_checker import DataChecker, Disruption
from data_record import EventLog, load_events
from harness import ARENAFS, REPOSITORY, TIMEOUT_SECONDS, Cluster
from ring_file import WORD_COUNTS

DIRECTORY_NAME = "data"
MAX_SNAPSHOT_COUNT = 8
# With up to this many mounts, each has both kinds of program. Above, they alternate.
MAX_PAIRED_MOUNT_COUNT = 8
THINK_SECONDS_PER_PROGRAM = 0.002


class DataRun:
    """A context manager that runs the programs, and creates and deletes snapshots."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.disruptions: list[Disruption] = []
        self.programs: dict[str, dict[bool, subprocess.Popen[str]]] = defaultdict(dict)
        self._cluster = cluster
        self._directory = directory
        self._mount_paths = {f"mount-{index}": path
                             for index, path in enumerate(cluster.get_mount_paths())}
        self._is_stopped = threading.Event()
        self._executor = ThreadPoolExecutor()
        is_paired = len(self._mount_paths) <= MAX_PAIRED_MOUNT_COUNT
        program_keys = [(node, has_library) for index, node in enumerate(self._mount_paths)
                        for has_library in ([False, True] if is_paired else [index % 2 == 1])]
        self._think_seconds = THINK_SECONDS_PER_PROGRAM * len(program_keys)

        for name in ("slots", "snapshots", "records"):
            (directory / name).mkdir(parents=True)
        # The count is no multiple of the sizes' count, so a slot's files have each size in turn.
        for index in range(len(WORD_COUNTS) * max(3, len(program_keys) // 12) + 1):
            data_workload.replace_json_file(directory / "slots" / f"{index:03}",
                                            {"file": index, "position": 0, "is_open": False})
        (cluster.get_mount_path(0) / DIRECTORY_NAME).mkdir()
        for key in program_keys:
            self.start_program(*key)

    def __enter__(self) -> "DataRun":
        self._snapshots = self._executor.submit(self._rotate_snapshots)
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopped.set()
        self._executor.shutdown()

    def start_program(self, node: str, has_library: bool, *flags: str) -> None:
        self.programs[node][has_library] = self._cluster.start_child(
            *[ARENAFS, "run", "--"] * has_library, sys.executable, data_workload.__file__,
            self._directory, self._mount_paths[node] / DIRECTORY_NAME, node,
            str(self._think_seconds), *flags,
            env=os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")})

    def _rotate_snapshots(self) -> None:
        log = EventLog(self._directory / "records")
        generator = random.Random()

        def run_command(verb: str, name: str) -> bool:
            def run_once() -> None:
                result = self._cluster.run_command("snapshot", verb, f"/{DIRECTORY_NAME}", name,
                                                   check=False)
                if result.returncode != 0:
                    print(f"snapshot {verb} {name}: {result.stderr}")
                    raise OSError(errno.EIO, result.stderr)

            return "error" not in log.record_call(f"{verb}_snapshot", run_once, snapshot=name)

        while not self._is_stopped.wait(generator.uniform(0, 1)):
            path = self._directory / "snapshots" / str(time.monotonic_ns())
            if run_command("create", path.name):
                data_workload.replace_json_file(path, [
                    data_workload.read_slot(slot_path)["file"]
                    for slot_path in (self._directory / "slots").iterdir()])
            if len(paths := list(path.parent.iterdir())) > MAX_SNAPSHOT_COUNT:
                (path := generator.choice(paths)).unlink()
                run_command("delete", path.name)

    def _wait_for_programs(self) -> None:
        for programs in self.programs.values():
            for program in programs.values():
                assert program.wait(TIMEOUT_SECONDS) == 0

    def stop_programs(self) -> None:
        self._is_stopped.set()
        for programs in self.programs.values():
            for program in programs.values():
                program.terminate()
        self._snapshots.result()
        self._wait_for_programs()

    def check_history(self, final_nodes: list[str]) -> DataChecker:
        """Reads everything on `final_nodes`, and asserts that the record has no violation."""
        for index, node in enumerate(final_nodes):
            self.start_program(node, index % 2 == 1, "--final")
        self._wait_for_programs()
        checker = DataChecker(load_events(self._directory / "records"), self.disruptions)
        violations = checker.list_violations()
        print(dict(sorted(checker.counts.items())), self.disruptions, sep="\n")
        assert not violations, "\n".join([f"violation_count={len(violations)}", *violations[:20]])
        return checker
