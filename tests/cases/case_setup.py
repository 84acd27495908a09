"""The set-up that the scripts in the subdirectories share: clusters, flags and exit codes."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import tomllib
import traceback
from pathlib import Path

import harness
from fault_cluster import FaultCluster

ARENAFS = str(harness.ARENAFS)
LAYOUTS_PATH = Path(__file__).with_name("layouts.toml")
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


class BugReproduced(BaseException):
    """Is no Exception, so that a script's handlers for failed calls cannot suppress it."""


def assert_correct(condition):
    """Asserts the behaviour under test. A plain `assert` is for the set-up."""
    if not condition:
        raise BugReproduced


def run_and_exit(function):
    """Exits with 1 if `function` raises BugReproduced, and with 2 if its set-up fails."""
    try:
        result = function()
        assert result is None, f"the case returned {result!r} instead of calling assert_correct"
    except BugReproduced:
        traceback.print_exc()
        sys.exit(1)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(0)


def is_listed_in_layouts(table_name):
    """Returns whether that table of layouts.toml has the running script."""
    script_path = Path(sys.argv[0]).resolve()
    table = tomllib.loads(LAYOUTS_PATH.read_text())[table_name]
    return script_path.stem in table.get(script_path.parent.name, [])


class CaseCluster(FaultCluster):
    """Has standbys and the trash, unless layouts.toml lists the script."""

    has_trash = not is_listed_in_layouts("no_trash")

    def start(self, **flags):
        if not self.config_path.exists() and is_listed_in_layouts("no_standby"):
            flags.setdefault("paths", 1)
        super().start(**flags)


@contextlib.contextmanager
def create_cluster():
    """Yields a FaultCluster that is not started, and removes it afterwards."""
    cluster = CaseCluster(Path(tempfile.mkdtemp(prefix="arenafs-case-")).resolve())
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
def create_cluster_with_cleanups():
    """Also yields an ExitStack for disk faults, which unwinds after the cluster has stopped."""
    with create_cluster() as cluster, contextlib.ExitStack() as cleanups:
        try:
            yield cluster, cleanups
        finally:
            harness.run_arenafs("cluster", "down", cluster.directory, check=False)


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
    """Asserts that `find_failure` returns no text for one directory's paths on three mounts."""
    with start_mounts("--size", "4G", mount_count=3) as (_, *mounts):
        os.mkdir(mounts[0] + "/case", 0o700)
        failure = find_failure([mount + "/case" for mount in mounts])
    if failure:
        raise BugReproduced(failure)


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
