"""Runs the reproducer of each bug, fixed or open. docs/testing.md describes the scripts."""

import os
import signal
import subprocess
import sys
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest

from case_setup import PROCESS_CRASHED, TRIGGER_NOT_REACHED
from harness import REPOSITORY, wait_until

DIRECTORY = Path(__file__).parent
OPEN_BUGS = tomllib.loads((DIRECTORY / "open_bugs.toml").read_text())
NAMES = sorted(f"{path.parent.name}/{path.stem}" for path in DIRECTORY.glob("*/*.py"))
CPU_HEAVY_PREFIXES = ("limits/deep_rename_aborts_replicas", "limits/many_open_files_lapse_lease",
                      "limits/overwrite_blocks_store",
                      "limits/sigterm_with_many_open_files", "limits/local_rename_record_evicted",
                      "core/lock_waiters_exhaust_request_limit",
                      "core/nearly_full_array_drops_shared_appends",
                      "core/paused_block_server_fails_shared_appends",
                      "mounts/low_priority_reader_blocks_appends",
                      "store/copy_burst_lapses_all_leases",
                      "store/lock_waiters_depose_leader",
                      "names/low_priority_process_blocks_directory")
EXCLUSIVE_NAMES = ("limits/retry_window_stalls_mount",)
# Its set-up needs dirty pages, which any process on the machine can have written back.
IDLE_MACHINE_NAMES = ("suspects/restarted_server_flushes_before_fence",)
IMPORT_DIRECTORIES = ("tests", "tests/cases", "tests/faults", "tests/operations",
                      "tests/posix")
SCRIPT_TIMEOUT_SECONDS = 400
# The namespace's copy of another cluster's mount would keep that daemon alive after its unmount.
NAMESPACE_PREFIX = ("unshare", "--mount", "--propagation", "private", "sh", "-c",
                    'umount --all --lazy --no-canonicalize '
                    '--types fuse.arenafs,fuseblk.arenafs; exec "$@"', "sh")

pytestmark = pytest.mark.case


class BugReproduced(AssertionError):
    """The only failure that is expected of an open bug's script."""


def get_script_path(name):
    return DIRECTORY / f"{name}.py"


def create_parameter(name, *values, is_open=False):
    marks = [pytest.mark.cpu_heavy] if name.startswith(CPU_HEAVY_PREFIXES) else []
    if name in EXCLUSIVE_NAMES:
        marks.append(pytest.mark.exclusive)
    if name in IDLE_MACHINE_NAMES:
        marks.append(pytest.mark.long)
    if is_open:
        # Not strict, because a race can pass by chance.
        marks.append(pytest.mark.xfail(reason=f"open bug {OPEN_BUGS[name]}", strict=False,
                                       raises=BugReproduced))
    return pytest.param(name, *values, marks=marks, id=name)


def list_controls():
    flags = {"IS_CONTROL": "--control", "IS_LOCAL": "--local"}
    return [create_parameter(name, flag) for name in NAMES for constant, flag in flags.items()
            if constant in get_script_path(name).read_text()]


def kill_processes(directory):
    """Kills the processes that inherited TMPDIR=`directory`, and returns their count."""
    process_count = 0
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if f"TMPDIR={directory}".encode() in (path / "environ").read_bytes().split(b"\0"):
                os.kill(int(path.name), signal.SIGKILL)
                process_count += 1
    return process_count


def detach_loop_devices(directory):
    listing = subprocess.check_output(["losetup", "--noheadings", "--output", "NAME,BACK-FILE"],
                                      text=True)
    for line in listing.splitlines():
        if f" {directory}/" in line:
            subprocess.run(["losetup", "--detach", line.split()[0]])


@pytest.fixture
def run_script(scratch_directory):
    """Returns a function that runs a script in a private mount namespace, and its exit code."""
    environment = os.environ | {
        "TMPDIR": str(scratch_directory), "PYTHONDONTWRITEBYTECODE": "1", "PYTHONUNBUFFERED": "1",
        "PYTHONPATH": ":".join(str(REPOSITORY / path) for path in IMPORT_DIRECTORIES)}

    def run(name, *flags):
        command = [sys.executable, DIRECTORY / "case_launcher.py", get_script_path(name), *flags]
        result = subprocess.run([*NAMESPACE_PREFIX, *command], cwd=REPOSITORY, env=environment,
                                stdin=subprocess.DEVNULL, timeout=SCRIPT_TIMEOUT_SECONDS)
        if result.returncode == TRIGGER_NOT_REACHED:
            pytest.skip("this machine did not reach the trigger")
        return result.returncode

    yield run
    wait_until(lambda: kill_processes(scratch_directory) == 0, "the script's processes exited")
    detach_loop_devices(scratch_directory)


@pytest.mark.parametrize(
    "name", [create_parameter(name, is_open=name in OPEN_BUGS) for name in NAMES])
def test_case(run_script, name):
    exit_code = run_script(name)
    is_crash_the_bug = "\nIS_CRASH_THE_BUG = True\n" in get_script_path(name).read_text()
    if exit_code == 1 or (exit_code == PROCESS_CRASHED and is_crash_the_bug):
        raise BugReproduced("the bug showed")
    assert exit_code != PROCESS_CRASHED, "a process crashed"
    assert exit_code == 0, "the set-up failed"


@pytest.mark.long
@pytest.mark.parametrize(("name", "flag"), list_controls())
def test_control(run_script, name, flag):
    assert run_script(name, flag) == 0


def test_open_bugs_have_a_script_and_a_known_issue():
    assert set(OPEN_BUGS) <= set(NAMES)
    issues = (REPOSITORY / "docs/known-issues.md").read_text()
    assert [bug_id for bug_id in OPEN_BUGS.values() if f"| {bug_id} |" not in issues] == []


@pytest.mark.parametrize(("source", "exit_code"), [
    ("run_and_exit(lambda: assert_correct(False))", 1),
    ("run_and_exit(lambda: True)", 2),
    ("import missing_module", 2),
    ("with start_cluster(mounts=1, size='64M') as cluster:\n"
     "    (cluster.directory / 'log/other.log').write_text('CHECK(false) failed')",
     PROCESS_CRASHED),
    ("with start_cluster(mounts=1, size='64M') as cluster:\n"
     f"    cluster.kill('block-0', signal_number={signal.SIGSEGV})",
     PROCESS_CRASHED)],
    ids=["bug", "returned_value", "failed_import", "failed_check", "fatal_signal"])
def test_exit_code_identifies_failure(run_script, scratch_directory, source, exit_code):
    (scratch_directory / "script.py").write_text(f"from case_setup import *\n{source}\n")
    assert run_script(scratch_directory / "script") == exit_code
