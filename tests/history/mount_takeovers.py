"""Takeovers that run during the other faults of a round."""

import subprocess
from collections.abc import Iterator

from harness import ARENAFS, TIMEOUT_SECONDS, Cluster
from takeovers import SUCCESS_PATTERN


class MountTakeovers:
    """Between rounds, the pid file of each mount names its current daemon."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        # The command, and the process ID of the daemon that it replaces.
        self._commands: dict[str, tuple[subprocess.Popen[str], int]] = {}
        # A mount's first process outlives each takeover. The keys are its later daemons.
        self._first_pids: dict[int, int] = {}

    def start_takeover(self, name: str) -> None:
        # Otherwise `cluster up` would take the old daemon's exit for a crash.
        pid = self._cluster.get_pid(name)
        self._set_pid(name, self._first_pids.get(pid, pid))
        self._commands[name] = self._cluster.start_child(
            ARENAFS, "mount", "--takeover",
            self._cluster.get_mount_path(int(name.removeprefix("mount-"))),
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT), pid

    def wait_for_results(self, is_failure_allowed: bool) -> Iterator[str]:
        """Yields "completed_takeover" or "failed_takeover" for each started command."""
        while self._commands:
            name, (command, old_pid) = self._commands.popitem()
            output = command.communicate(timeout=TIMEOUT_SECONDS)[0]
            match = SUCCESS_PATTERN.search(output)
            pid = int(match[1]) if match else old_pid
            self._first_pids[pid] = self._cluster.get_pid(name)
            self._set_pid(name, pid)
            assert match or is_failure_allowed, output
            yield "completed_takeover" if match else "failed_takeover"

    def _set_pid(self, name: str, pid: int) -> None:
        (self._cluster.directory / "run" / f"{name}.pid").write_text(f"{pid}\n")
