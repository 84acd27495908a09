"""Runs arenafs clusters on this machine, through the public commands only."""

import glob
import json
import os
import re
import select
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from c_library import LIBC
from progress import CLUSTER_PATTERNS, ProgressDeadline, run_process

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = Path(
    os.environ.get("ARENAFS_BUILD_DIRECTORY", REPOSITORY / "build/release")).resolve()
TEST_DIRECTORY = os.environ.get("ARENAFS_TEST_DIRECTORY", "/var/tmp")
ARENAFS = BUILD_DIRECTORY / "arenafs"
ARENAFS_BENCH = BUILD_DIRECTORY / "arenafs-bench"

# Bounds every wait, so that a hang fails its test. It is not a speed requirement.
TIMEOUT_SECONDS = 150.0
# Options of `arenafs-bench farm` for a volume of a few hundred MiB.
SMALL_FARM = ("--threads", "2", "--input-size", "8MiB", "--modules", "64",
              "--min-frame-size", "20KB", "--max-frame-size", "2MB")
CRASH_PATTERN = re.compile(
    r"CHECK\(.*\) failed|terminate called|(ERROR|WARNING): \w+Sanitizer|runtime error:"
    r"|\*\*\* SIG\w+ received")

Argument = str | int | Path
Value = TypeVar("Value")


def has_sanitizer(*names: str) -> bool:
    """`names` are "asan" or "tsan"."""
    executable = ARENAFS.read_bytes()
    return any(f"__{name}_init".encode() in executable for name in names)


def wait_until(predicate: Callable[[], Value], description: str,
               timeout: float | None = None) -> Value:
    """Polls `predicate` and returns its first true result. No commit extends a given `timeout`."""
    deadline = (ProgressDeadline(TIMEOUT_SECONDS) if timeout is None
                else ProgressDeadline(timeout, cluster_patterns=()))
    while not (result := predicate()):
        assert deadline.get_remaining_seconds(), f"the timeout expired before {description}"
        time.sleep(0.02)
    return result


def run_arenafs(*arguments: Argument, check: bool = True) -> subprocess.CompletedProcess[str]:
    """Runs the command to completion. With `check`, asserts that it succeeds."""
    result = run_process([ARENAFS, *arguments], TIMEOUT_SECONDS)
    assert not check or result.returncode == 0, f"{arguments}: {result.stderr}"
    return result


def expect_failure(*arguments: Argument, message: str) -> None:
    """Asserts that the command fails, without a crash, and that its error contains `message`."""
    result = run_arenafs(*arguments, check=False)
    assert result.returncode in (1, 2), f"exit code {result.returncode}: {result.stderr}"
    assert message in result.stderr


def get_process_state(pid: int) -> str:
    """Returns the state letter of /proc/PID/stat, or "X" if there is no such process."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return "X"


def list_thread_ids(pid: int) -> list[int]:
    return list(map(int, os.listdir(f"/proc/{pid}/task")))


def get_thread_states(pid: int) -> set[str]:
    return set(map(get_process_state, list_thread_ids(pid)))


def list_mount_points(directory: Path) -> list[Path]:
    """Returns the mount points below `directory` without accessing them."""
    fields = [line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()]
    paths = [Path(re.sub(r"\\(\d{3})", lambda match: chr(int(match[1], 8)), field))
             for field in fields]
    return [path for path in paths if path.is_relative_to(directory)]


class Bench:
    """A running `arenafs-bench`."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def wait_for_report(self, check: bool = True, timeout: float = TIMEOUT_SECONDS) -> Any:
        """Returns the JSON report. With `check`, asserts no error, wrong byte or stale result."""
        output, error_output = ProgressDeadline(timeout).wait_for_output(self.process)
        assert self.process.returncode in (0, 1), error_output
        report = json.loads(output)
        assert not check or self.process.returncode == 0, report["error_messages"]
        return report

    def stop(self, check: bool = True) -> Any:
        """Ends the run early and returns its report."""
        self.process.terminate()
        return self.wait_for_report(check)


class ProcessCrashed(AssertionError):
    """The log of a cluster's process matches CRASH_PATTERN."""


class Cluster:
    """One directory of `arenafs cluster up`. Names are those of the pid files, such as mount-0."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "arenafs.toml"
        self._children: list[subprocess.Popen[str]] = []
        CLUSTER_PATTERNS.add(glob.escape(str(directory)))

    # False for the tests that need a deleted file's blocks to be reused at once.
    has_trash = True

    def start(self, **flags: Argument) -> None:
        """Runs `cluster up`, which also restarts dead processes. a_b=1 is the flag --a-b 1."""
        arguments = [part for key, value in flags.items()
                     for part in ("--" + key.replace("_", "-"), value)]
        is_new = not self.config_path.exists()
        run_arenafs("cluster", "up", self.directory, *arguments)
        if is_new and not self.has_trash:
            self.disable_trash()

    def stop(self) -> None:
        run_arenafs("cluster", "down", self.directory)

    def run_command(self, *arguments: Argument,
                    check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs `arenafs ARGUMENTS --config FILE`."""
        return run_arenafs(*arguments, "--config", self.config_path, check=check)

    def run_json_command(self, *arguments: Argument, check: bool = True) -> Any:
        return json.loads(self.run_command(*arguments, "--json", check=check).stdout)

    def disable_trash(self) -> None:
        """Makes a deletion free the file's blocks at its reclaim."""
        self.run_command("trash", "set", "/", "--keep", "0s")

    def load_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_path.read_text())

    def add_config_table(self, table_name: str, **values: str) -> None:
        """Restarts the cluster with a new table in its configuration."""
        self.stop()
        with open(self.config_path, "a") as config:
            config.write(f"\n[{table_name}]\n")
            config.writelines(f'{name} = "{value}"\n' for name, value in values.items())
        self.start()

    def get_mount_path(self, index: int) -> Path:
        return self.directory / "mnt" / str(index)

    def get_mount_paths(self) -> list[Path]:
        return [self.get_mount_path(index)
                for index in range(len(os.listdir(self.directory / "mnt")))]

    def get_lun_paths(self) -> list[Path]:
        """Returns the LUN files in the order of their ids."""
        luns = {lun["id"]: lun["path"]
                for server in self.load_config()["block_servers"] for lun in server["luns"]}
        return [self.directory / luns[lun_id] for lun_id in sorted(luns)]

    def get_address(self, name: str) -> str:
        config = self.load_config()
        return next(server["address"]
                    for server in config["metadata_servers"] + config["block_servers"]
                    if server["name"] == name)

    def get_names(self, prefix: str = "") -> list[str]:
        return sorted(path.stem for path in self.directory.glob(f"run/{prefix}*.pid"))

    def get_pid(self, name: str) -> int:
        return int((self.directory / "run" / f"{name}.pid").read_text())

    def read_log(self, name: str) -> str:
        return (self.directory / "log" / f"{name}.log").read_text(errors="replace")

    def is_running(self, name: str) -> bool:
        """Returns whether the pid file names a process of this cluster, paused or not."""
        try:
            return Path(os.readlink(f"/proc/{self.get_pid(name)}/cwd")) == self.directory
        except (FileNotFoundError, ProcessLookupError):
            return False

    def assert_running(self, name: str) -> None:
        """The error has the exit code of a process from start_process(). -N means signal N."""
        if self.is_running(name):
            return
        pid = self.get_pid(name)
        state = get_process_state(pid)
        exit_codes = [child.poll() for child in self._children if child.pid == pid]
        raise AssertionError(f"{name} is not running: {pid=} {state=} {exit_codes=}")

    def send_signal(self, signal_number: int, *names: str) -> None:
        for name in names:
            self.assert_running(name)
            os.kill(self.get_pid(name), signal_number)

    def kill(self, *names: str, signal_number: int = signal.SIGKILL) -> None:
        """Signals all the processes, then waits until every thread of each has exited."""
        descriptors = [os.pidfd_open(self.get_pid(name)) for name in names]
        try:
            self.send_signal(signal_number, *names)
            for name, descriptor in zip(names, descriptors):
                poller = select.poll()
                poller.register(descriptor, select.POLLIN)
                assert poller.poll(TIMEOUT_SECONDS * 1000), f"{name} did not exit"
        finally:
            for descriptor in descriptors:
                os.close(descriptor)

    def pause(self, *names: str) -> None:
        """Returns when no thread of the processes can run in user mode before resume()."""
        self.send_signal(signal.SIGSTOP, *names)
        pids = list(map(self.get_pid, names))
        # The kernel gives that signal to the main thread, which does not handle it in state D.
        for pid in pids:
            for thread_id in list_thread_ids(pid):
                LIBC.tgkill(pid, thread_id, signal.SIGSTOP)
        # A thread in state D can be waiting for a stopped one. It stops when its call returns.
        wait_until(lambda: all(get_thread_states(pid).isdisjoint("RS") for pid in pids),
                   f"{names} stopped")
        # A zombie satisfies that condition too.
        for name in names:
            self.assert_running(name)

    def resume(self, *names: str) -> None:
        self.send_signal(signal.SIGCONT, *names)

    def get_status(self) -> Any:
        """Returns `status --json`. Without a leader, "leader" is None and only servers are set."""
        return json.loads(self.run_command("status", "--json", check=False).stdout)

    def get_leader(self) -> str:
        """Waits for a leader and returns its name."""
        return str(wait_until(lambda: self.get_status()["leader"], "a leader was elected"))

    def get_member(self, name: str) -> Any:
        return next(member for member in self.get_status()["members"] if member["name"] == name)

    def get_events(self) -> Any:
        return self.run_json_command("events")

    def start_child(self, *command: Argument, **options: Any) -> subprocess.Popen[str]:
        """Starts a program that destroy() kills. `options` are those of Popen."""
        process = subprocess.Popen(list(map(str, command)), text=True, **options)
        self._children.append(process)
        return process

    def write_config_variant(self, file_name: str, replacements: dict[str, str]) -> Path:
        """Writes a copy of the configuration in which, for example, addresses are a proxy's."""
        text = self.config_path.read_text()
        for old_text, new_text in replacements.items():
            assert old_text in text
            text = text.replace(old_text, new_text)
        path = self.directory / file_name
        path.write_text(text)
        return path

    def start_process(self, name: str, config_path: Path | None = None,
                      environment: dict[str, str] | None = None,
                      launcher: Sequence[Argument] = ()) -> subprocess.Popen[str]:
        """Starts the dead process `name` by hand, with a pid file. Does not wait for it.

        A following start() waits until it works, and stop() stops it. `launcher` is a command that
        executes its further arguments. As under `cluster up`, the process has its own session, and
        therefore its own share of the CPUs.
        """
        kind, index = name.split("-")
        command = f"{kind}-server" if kind in ("metadata", "block") else kind
        arguments: list[Argument] = [
            command, "--config", config_path or self.config_path, "--name", name]
        if kind == "mount":
            self._detach_mounts(self.get_mount_path(int(index)))
            arguments.append(self.get_mount_path(int(index)))
        with open(self.directory / "log" / f"{name}.log", "a") as log:
            process = self.start_child(*launcher, ARENAFS, *arguments, cwd=self.directory,
                                       stdout=log, stderr=log, start_new_session=True,
                                       env=os.environ | (environment or {}))
        (self.directory / "run" / f"{name}.pid").write_text(f"{process.pid}\n")
        return process

    def start_server(self, name: str) -> None:
        """As start_process(), but returns once the server listens, which `replica add` requires."""
        log_path = self.directory / "log" / f"{name}.log"
        offset = log_path.stat().st_size if log_path.exists() else 0
        self.start_process(name)
        wait_until(lambda: f"{name} started".encode() in log_path.read_bytes()[offset:],
                   f"{name} started")

    def start_bench(self, workload: str, *arguments: Argument,
                    mount_paths: list[Path] | None = None) -> Bench:
        """Starts `arenafs-bench WORKLOAD` on `mount_paths`, by default on every mount."""
        return Bench(self.start_child(
            ARENAFS_BENCH, workload, *(mount_paths or self.get_mount_paths()), "--json",
            *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE))

    def run_bench(self, workload: str, *arguments: Argument) -> Any:
        """Runs a workload on every mount, asserts that it is clean and returns its report."""
        return self.start_bench(workload, *arguments).wait_for_report()

    def destroy(self) -> None:
        """Ends every process and mount, prints the end of each log, and asserts no crash."""
        for child in self._children:
            child.kill()
        result = run_arenafs("cluster", "down", self.directory, check=False)
        for name in filter(self.is_running, self.get_names()):
            with suppress(ProcessLookupError):
                os.kill(self.get_pid(name), signal.SIGKILL)
        self._detach_mounts(self.directory)
        for child in self._children:
            child.wait(TIMEOUT_SECONDS)

        logs = {path.stem: self.read_log(path.stem)
                for path in sorted(self.directory.glob("log/*.log"))}
        for name, log in logs.items():
            print(f"--- {name}.log", *log.splitlines()[-20:], sep="\n")
        if crashed_names := [name for name, log in logs.items() if CRASH_PATTERN.search(log)]:
            raise ProcessCrashed(f"crashed processes: {crashed_names}")
        assert result.returncode == 0 or not self.config_path.exists(), result.stderr

    @staticmethod
    def _detach_mounts(directory: Path) -> None:
        for mount_point in reversed(list_mount_points(directory)):
            subprocess.run(["fusermount3", "-uzq", mount_point], timeout=TIMEOUT_SECONDS)
