"""Timeouts that fail a test on a lack of progress, whatever the speed of the machine and its disk.

Progress is a write to the log of a replica. Promised deadlines use plain timeouts instead.
"""

import glob
import os
import subprocess
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

# Ends a hang beside other commits. It is the bound on a wait's total time, in timeouts.
MAX_TIMEOUT_COUNT = 6
# The glob patterns of the directories of this process's clusters.
CLUSTER_PATTERNS: set[str] = set()


def find_last_commit_time(cluster_patterns: Iterable[str]) -> float:
    last_time = 0.0
    for pattern in cluster_patterns:
        for path in glob.glob(f"{pattern}/metadata-*/log-*"):
            with suppress(OSError):
                last_time = max(last_time, os.stat(path).st_mtime)
    return last_time


class ProgressDeadline:
    """Expires once `timeout` seconds have passed without a commit in any of the clusters."""

    def __init__(self, timeout: float, cluster_patterns: Iterable[str] = CLUSTER_PATTERNS) -> None:
        self._timeout = timeout
        self._cluster_patterns = cluster_patterns
        self._expiry_time = time.monotonic() + timeout
        self._max_expiry_time = time.monotonic() + MAX_TIMEOUT_COUNT * timeout

    def get_remaining_seconds(self) -> float:
        """Returns zero after the expiry."""
        now = time.monotonic()
        if now >= self._expiry_time:
            idle_seconds = time.time() - find_last_commit_time(self._cluster_patterns)
            self._expiry_time = min(now - idle_seconds + self._timeout, self._max_expiry_time)
        return max(0.0, self._expiry_time - now)

    def wait_for_output(self, process: subprocess.Popen[Any]) -> tuple[Any, Any]:
        """As communicate(). At the expiry, kills the process and raises TimeoutExpired."""
        while remaining_seconds := self.get_remaining_seconds():
            with suppress(subprocess.TimeoutExpired):
                return process.communicate(timeout=remaining_seconds)
        process.kill()
        raise subprocess.TimeoutExpired(process.args, self._timeout)


def run_process(command: Iterable[object], timeout: float,
                **options: Any) -> subprocess.CompletedProcess[str]:
    """As subprocess.run() with captured text and a ProgressDeadline."""
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True, errors="replace", **options) as process:
        try:
            outputs = ProgressDeadline(timeout).wait_for_output(process)
        finally:
            process.kill()
    return subprocess.CompletedProcess(process.args, process.returncode, *outputs)
