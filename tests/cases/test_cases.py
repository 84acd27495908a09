"""Runs the reproducer of each bug, fixed or open. docs/testing.md describes the scripts."""

import ast
import glob
import os
import re
import signal
import subprocess
import sys
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest

from case_setup import LAYOUTS_PATH, PROCESS_CRASHED, TRIGGER_NOT_REACHED
from harness import REPOSITORY, wait_until
from progress import ProgressDeadline

DIRECTORY = Path(__file__).parent
NAMES = sorted(f"{path.parent.name}/{path.stem}" for path in DIRECTORY.glob("*/*.py")
               if path.parent.name != "scenarios")
MARKS = {"IS_CPU_HEAVY": pytest.mark.cpu_heavy, "IS_EXCLUSIVE": pytest.mark.exclusive,
         "NEEDS_IDLE_MACHINE": pytest.mark.long}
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


def read_constant(name, constant_name):
    """Returns a literal at the top level of the script, or None, without an import."""
    match = re.search(rf"^{constant_name} = (.*)", get_script_path(name).read_text(), re.MULTILINE)
    return match and ast.literal_eval(match[1])


def create_parameter(name, *flags):
    marks = [mark for constant_name, mark in MARKS.items() if read_constant(name, constant_name)]
    if not flags and (bug_id := read_constant(name, "OPEN_BUG")):
        # Not strict, because a race can pass by chance.
        marks.append(pytest.mark.xfail(reason=f"open bug {bug_id}", strict=False,
                                       raises=BugReproduced))
    return pytest.param(name, *flags, marks=marks, id=name)


def read_source_with_scenarios(path):
    source = path.read_text()
    return source + "".join(read_source_with_scenarios(DIRECTORY / f"scenarios/{module}.py")
                            for module in re.findall(r"^from scenarios\.(\w+)", source, re.M))


def list_controls():
    flags = {"IS_CONTROL": "--control", "IS_LOCAL": "--local"}
    return [create_parameter(name, flag) for name in NAMES for constant, flag in flags.items()
            if constant in read_source_with_scenarios(get_script_path(name))]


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
        script = subprocess.Popen([*NAMESPACE_PREFIX, *command], cwd=REPOSITORY, env=environment,
                                  stdin=subprocess.DEVNULL)
        # Replicas can be on a file system that only the script's namespace has.
        pattern = f"/proc/{script.pid}/root{glob.escape(str(scratch_directory))}/*"
        ProgressDeadline(SCRIPT_TIMEOUT_SECONDS, [pattern]).wait_for_output(script)
        if script.returncode == TRIGGER_NOT_REACHED:
            pytest.skip("this machine did not reach the trigger")
        return script.returncode

    yield run
    wait_until(lambda: kill_processes(scratch_directory) == 0, "the script's processes exited")
    detach_loop_devices(scratch_directory)


@pytest.mark.parametrize("name", [create_parameter(name) for name in NAMES])
def test_case(run_script, name):
    exit_code = run_script(name)
    if exit_code == 1 or (exit_code == PROCESS_CRASHED and read_constant(name, "IS_CRASH_THE_BUG")):
        raise BugReproduced("the bug showed")
    assert exit_code != PROCESS_CRASHED, "a process crashed"
    assert exit_code == 0, "the set-up failed"


@pytest.mark.long
@pytest.mark.parametrize(("name", "flag"), list_controls())
def test_control(run_script, name, flag):
    assert run_script(name, flag) == 0


def test_open_bugs_are_known_issues():
    known_issues = (REPOSITORY / "docs/known-issues.md").read_text()
    bug_ids = {name: read_constant(name, "OPEN_BUG") for name in NAMES}
    assert {name: bug_id for name, bug_id in bug_ids.items()
            if bug_id and f"| {bug_id} |" not in known_issues} == {}


def test_known_issues_have_a_test_or_state_its_absence():
    known_issues = (REPOSITORY / "docs/known-issues.md").read_text()
    tested_ids = {read_constant(name, "OPEN_BUG") for name in NAMES}
    rows = re.findall(r"^\| ([A-Z]\d+) \|(.*)", known_issues, re.MULTILINE)
    assert rows
    assert [bug_id for bug_id, text in rows if bug_id not in tested_ids
            and not re.search(r"\(`\w+Test`|no (case|test)|^ Untested", text)] == []


def test_layouts_list_only_existing_scripts():
    assert {f"{directory}/{stem}" for table in tomllib.loads(LAYOUTS_PATH.read_text()).values()
            for directory, stems in table.items() for stem in stems} <= set(NAMES)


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
