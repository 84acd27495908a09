"""Real programs whose steps run on different mounts."""

import os
import shutil
import sqlite3
import sys
from contextlib import closing

import pytest

from harness import REPOSITORY, TIMEOUT_SECONDS
from system_calls import run_in_parallel, run_program

SOURCE_DIRECTORY = REPOSITORY / "src/client"
TRANSACTION_COUNT = 25


def run_git(directory, *arguments):
    return run_program("git", "-C", directory, "-c", "user.name=test", "-c",
                       "user.email=test@example.org", *arguments)


def test_clone_is_intact_on_another_mount(mounts, scratch_directory):
    origin = shutil.copytree(SOURCE_DIRECTORY, scratch_directory / "origin")
    for arguments in [("init",), ("add", "."), ("commit", "-m", "First")]:
        run_git(origin, *arguments)
    run_git(mounts[0], "clone", "--no-local", origin, "clone")
    first, second = (mount_path / "clone" for mount_path in mounts)
    assert run_git(second, "fsck", "--full", "--strict") == ""
    assert run_git(second, "status", "--porcelain") == ""
    (second / "client.h").write_text("changed")
    run_git(first, "commit", "-am", "Second")
    run_git(second, "gc", "--prune=now")
    assert run_git(first, "fsck", "--full", "--strict") == ""
    assert run_git(first, "show", "HEAD:client.h") == "changed"


@pytest.mark.parametrize("journal_mode", ["delete", "truncate", "persist"])
@pytest.mark.parametrize("mmap_size", [0, 1 << 24])
def test_sqlite_loses_no_transaction(paths, journal_mode, mmap_size):
    def connect(path):
        return closing(sqlite3.connect(path, TIMEOUT_SECONDS, isolation_level=None))

    def insert_rows(path):
        with connect(path) as database:
            database.executescript(
                f"PRAGMA journal_mode={journal_mode}; PRAGMA mmap_size={mmap_size};")
            for _ in range(TRANSACTION_COUNT):
                database.executescript(
                    "BEGIN IMMEDIATE; INSERT INTO frames SELECT count(*), randomblob(3000) "
                    "FROM frames; COMMIT")

    with connect(paths[0]) as database:
        database.execute("CREATE TABLE frames (number UNIQUE, data)")
    run_in_parallel(insert_rows, paths)
    with connect(paths[1]) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert database.execute("SELECT count(*) FROM frames").fetchone() == (
            2 * TRANSACTION_COUNT,)


def test_python_imports_a_module_that_another_mount_changed(mounts):
    for version in ("1", "22"):
        (mounts[1] / "shot.py").write_text(f"print({version})")
        assert run_program(sys.executable, "-c", "import shot", cwd=mounts[0],
                           env=os.environ | {"PYTHONDONTWRITEBYTECODE": ""}) == f"{version}\n"
    assert os.listdir(mounts[1] / "__pycache__")


def test_program_is_linked_on_one_mount_and_runs_on_another(mounts):
    (mounts[0] / "main.cc").write_text('#include <cstdio>\nint main() { std::puts("frame"); }')
    run_program("g++", "-c", "main.cc", cwd=mounts[1])
    run_program("g++", "main.o", "-o", "main", cwd=mounts[0])
    assert run_program(mounts[1] / "main") == "frame\n"


def test_stat_command_that_requests_the_birth_time(paths):
    paths[0].write_text("frame")
    assert run_program("stat", "--format", "%s %w", paths[1]) == "5 -\n"
