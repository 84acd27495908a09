"""The set-up that the scripts in the subdirectories share: clusters, flags and exit codes."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import harness
from fault_cluster import FaultCluster

ARENAFS = str(harness.ARENAFS)
KIB = 1 << 10
MIB = 1 << 20
# The exit code of a script whose trigger needs a faster machine. The test is then skipped.
TRIGGER_NOT_REACHED = 77
# The exit code of a script in whose cluster a process crashed, whatever the script's result.
PROCESS_CRASHED = 70
# Leaves the trigger out.
IS_CONTROL = "--control" in sys.argv
# The control of a script without a fault: the same calls on one local directory.
IS_LOCAL = "--local" in sys.argv


def run_and_exit(function):
    """Exits with 1 if `function` returns true, and with 2 if its set-up fails."""
    try:
        exit_code = int(function() or 0)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)


@contextlib.contextmanager
def create_cluster():
    """Yields a FaultCluster that is not started, and removes it afterwards."""
    cluster = FaultCluster(Path(tempfile.mkdtemp(prefix="arenafs-case-")).resolve())
    try:
        cluster.directory.chmod(0o755)
        yield cluster
    finally:
        os.chdir("/")
        try:
            cluster.destroy()
        except harness.ProcessCrashed:
            traceback.print_exc()
            sys.exit(PROCESS_CRASHED)
        except AssertionError as error:
            # A script can leave a fault in place that prevents a clean stop.
            print(f"cluster down failed: {error}")
        finally:
            subprocess.run(["rm", "-rf", "--one-file-system", cluster.directory])


@contextlib.contextmanager
def start_cluster(**flags):
    """Yields a running FaultCluster. The keywords are flags of `cluster up`."""
    with create_cluster() as cluster:
        cluster.start(**flags)
        yield cluster


@contextlib.contextmanager
def start_mounts(*flags, mount_count=2, memory_limit=None):
    """Yields the directory of a running cluster, followed by its mount points, as strings."""
    with create_cluster() as cluster:
        directory = str(cluster.directory)
        if IS_LOCAL:
            yield (directory,) * (1 + mount_count)
            return
        harness.run_arenafs("cluster", "up", directory, "--mounts", mount_count, *flags)
        if memory_limit:
            cluster.add_config_table("mount", memory_limit=memory_limit)
        yield directory, *(str(cluster.get_mount_path(index)) for index in range(mount_count))


def check_shared_directory(find_failure):
    """Calls `find_failure` with the paths of one directory on three mounts, and prints its text."""
    with start_mounts("--size", "4G", mount_count=3) as (_, *mounts):
        os.mkdir(mounts[0] + "/case", 0o700)
        failure = find_failure([mount + "/case" for mount in mounts])
    print(f"FAIL: {failure}" if failure else "PASS")
    return bool(failure)


class DiskCluster:
    """A cluster whose disk faults are removed, through `cleanups`, after it has stopped."""

    def __init__(self, *flags):
        self.flags = flags
        self.cleanups = contextlib.ExitStack()
        self._cluster = self.cleanups.enter_context(create_cluster())
        self.directory = str(self._cluster.directory)
        self.get_pid = self._cluster.get_pid

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        with self.cleanups:
            self.stop()

    def start(self):
        harness.run_arenafs("cluster", "up", self.directory, *self.flags)

    def stop(self):
        harness.run_arenafs("cluster", "down", self.directory, check=False)

    def run_command(self, *arguments, timeout=60):
        return subprocess.run([ARENAFS, *arguments, "--config", self._cluster.config_path],
                              capture_output=True, text=True, timeout=timeout)

    def run_json_command(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def get_path(self, mount_index, name):
        return f"{self._cluster.get_mount_path(mount_index)}/{name}"

    def get_lun_path(self, lun_id):
        return f"{self.directory}/luns/lun-{lun_id}.img"


def run_and_print(cluster, *arguments, check=False, config_path=None):
    """Runs an administrative command, prints its exit code and output, and returns its result."""
    result = harness.run_arenafs(*arguments, "--config", config_path or cluster.config_path,
                                 check=check)
    text = "\n  ".join([f"arenafs {' '.join(map(str, arguments))}: exit code {result.returncode}",
                        *(result.stdout + result.stderr).splitlines()[-20:]])
    print(text.replace(f"{cluster.directory}/", ""))
    return result


def run_json_command(directory, command):
    return json.loads(
        harness.run_arenafs(command, "--json", "--config", directory + "/arenafs.toml").stdout)
