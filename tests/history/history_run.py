"""Drives `arenafs-history`: one recorder per mount, then the final reads and the check."""

import json
import subprocess
import time
from pathlib import Path
from typing import Any

from harness import ARENAFS, BUILD_DIRECTORY, TIMEOUT_SECONDS, Argument

ARENAFS_HISTORY = BUILD_DIRECTORY / "arenafs-history"
CHECK_TIMEOUT_SECONDS = 1800


class HistoryRun:
    """A context manager that kills its recorders on exit."""

    def __init__(self, directory: Path) -> None:
        self.record_directory = directory / "records"
        self.record_directory.mkdir(parents=True)
        self.faults_path = directory / "faults.textproto"
        self.faults_path.touch()
        # Their processes run with the preload library.
        self.library_nodes: set[str] = set()
        self._processes: list[subprocess.Popen[bytes]] = []

    def __enter__(self) -> "HistoryRun":
        return self

    def __exit__(self, *_: object) -> None:
        # A recorder that waits for a paused mount exits only after that mount has.
        for process in self._processes:
            process.kill()

    def _start_process(self, command: str, node: str, test_directory: Path,
                       *arguments: Argument) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(list(map(str, [
            *[ARENAFS, "run", "--"] * (node in self.library_nodes),
            ARENAFS_HISTORY, command, test_directory, "--output", self.record_directory,
            "--node", node, "--id", len(self._processes), *arguments])))
        self._processes.append(process)
        return process

    def start_recorder(self, node: str, test_directory: Path,
                       *arguments: Argument) -> subprocess.Popen[bytes]:
        return self._start_process("record", node, test_directory, *arguments)

    def stop_recorders(self) -> None:
        """Asserts that every call in progress returns."""
        running_processes = [process for process in self._processes if process.returncode is None]
        for process in running_processes:
            process.terminate()
        for process in running_processes:
            assert process.wait(TIMEOUT_SECONDS) == 0

    def record_final_reads(self, node: str, test_directory: Path) -> None:
        self.record_concurrent_final_reads({node: test_directory})

    def record_concurrent_final_reads(self, directories_by_node: dict[str, Path]) -> None:
        processes = [self._start_process("read-final", node, directory)
                     for node, directory in directories_by_node.items()]
        for process in processes:
            assert process.wait(TIMEOUT_SECONDS) == 0

    def get_recorded_size(self) -> int:
        return sum(path.stat().st_size for path in self.record_directory.iterdir())

    def add_fence(self, node: str, start_ns: int) -> None:
        """States that the generation which `node` had at `start_ns` is fenced by now."""
        self._add_fault("fences", start_ns, f'node: "{node}"')

    def add_outage(self, start_ns: int) -> None:
        """States that no node has held a lease from `start_ns` until now."""
        self._add_fault("outages", start_ns)

    def _add_fault(self, field: str, start_ns: int, other_fields: str = "") -> None:
        with open(self.faults_path, "a") as file:
            print(f"{field} {{ start_ns: {start_ns} end_ns: {time.monotonic_ns()}",
                  other_fields, "}", file=file)

    def check_history(self) -> Any:
        """Returns the checker's report."""
        result = subprocess.run(
            [ARENAFS_HISTORY, "check", self.record_directory, "--faults", self.faults_path],
            stdout=subprocess.PIPE, timeout=CHECK_TIMEOUT_SECONDS)
        assert result.returncode in (0, 1)
        report = json.loads(result.stdout)
        assert result.returncode == bool(report["violations"])
        return report
