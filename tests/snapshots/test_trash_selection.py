"""Which entries the restore of a directory selects."""

import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

CRASH_SCRIPT = """
import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript(sys.argv[2])
os._exit(0)
"""


@pytest.fixture
def cluster(default_cluster: Any) -> Any:
    return default_cluster


@pytest.fixture
def shot(cluster: Any) -> Path:
    path: Path = cluster.get_mount_path(0) / "shot"
    path.mkdir()
    return path


def run_script(directory: Path, script: str) -> None:
    subprocess.run(["bash", "-ec", script], cwd=directory, check=True)


def read_tree(top: Path) -> dict[str, bytes | None]:
    return {str(path.relative_to(top)): None if path.is_dir() else path.read_bytes()
            for path in top.rglob("*")}


def run_statement(path: Path, statement: str, journal_mode: str = "DELETE") -> list[Any]:
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute(f"PRAGMA journal_mode={journal_mode}")
        return connection.execute(statement).fetchall()


def create_database(path: Path, journal_mode: str = "DELETE") -> None:
    run_statement(path, "CREATE TABLE versions (number)", journal_mode)
    for number in range(2):
        run_statement(path, f"INSERT INTO versions VALUES ({number})", journal_mode)


def assert_restore_gives(cluster: Any, top: Path, expected: Any, *options: str) -> None:
    """Also repeats the restore, which can find the trash empty."""
    for _ in range(2):
        result = cluster.run_command("trash", "restore", top, *options, check=False)
        assert result.returncode == 0 or "no selected entry" in result.stderr
        assert read_tree(top) == expected


@pytest.mark.parametrize("journal_mode", ["DELETE", "WAL"])
@pytest.mark.parametrize("removal", ["rmtree", "rm shot/*; rmdir shot", "rm shot/frame"])
def test_ended_journal_does_not_return(cluster: Any, shot: Path, journal_mode: str,
                                       removal: str) -> None:
    (shot / "frame").write_text("frame")
    with ThreadPoolExecutor() as executor:
        executor.submit(create_database, shot / "versions.db", journal_mode).result()
    expected = read_tree(shot)
    if removal == "rmtree":
        shutil.rmtree(shot)
    else:
        run_script(shot.parent, removal)
    assert_restore_gives(cluster, shot, expected, "--since", "10m", "--all")


def test_truncated_journal_does_not_return(cluster: Any, shot: Path) -> None:
    create_database(shot / "versions.db", "TRUNCATE")
    expected = read_tree(shot) | {"scene": b"good\n"}
    run_script(shot, "echo good >scene; echo bad >scene")
    assert_restore_gives(cluster, shot, expected, "--replace")


@pytest.mark.parametrize("statements", [
    "PRAGMA cache_size=1; BEGIN; INSERT INTO versions VALUES (zeroblob(200000))",
    "PRAGMA journal_mode=WAL; INSERT INTO versions VALUES (2)"])
def test_journal_of_a_crash_returns_only_to_its_database(cluster: Any, shot: Path,
                                                         statements: str) -> None:
    create_database(shot / "versions.db")
    subprocess.run([sys.executable, "-c", CRASH_SCRIPT, shot / "versions.db", statements],
                   check=True)
    expected = read_tree(shot)
    assert len(expected) > 1
    run_script(shot.parent, "rm -rf shot; mkdir shot; echo new >shot/versions.db")
    assert_restore_gives(cluster, shot, {"versions.db": b"new\n"})
    shot.rename(shot.with_name("other"))
    assert_restore_gives(cluster, shot, expected)


@pytest.mark.parametrize("removal", ["rm -rf shot", "rm shot/scene"])
def test_git_repository_returns_without_its_lock_files(cluster: Any, shot: Path,
                                                       removal: str) -> None:
    commit = "git -c user.name=a -c user.email=a@example.com commit -qam"
    run_script(shot, f"git init -q; echo 1 >scene; git add scene; {commit} first; "
                     f"echo 2 >scene; {commit} second")
    expected = read_tree(shot)
    run_script(shot.parent, removal)
    assert_restore_gives(cluster, shot, expected, "--since", "10m")
    run_script(shot, f"echo 3 >scene; {commit} third")


@pytest.mark.parametrize("earlier_script", [
    "rm old", "rm -rf cache", "rm cache/tile", "find . -name old -delete; touch new",
    "echo 2 >old; mv old renamed", "rm -rf cache; mkdir cache; touch cache/other"])
def test_earlier_deletion_returns_only_on_request(cluster: Any, shot: Path,
                                                  earlier_script: str) -> None:
    run_script(shot, "mkdir cache; echo 1 | tee scene old cache/tile")
    first = read_tree(shot)
    run_script(shot, earlier_script)
    expected = read_tree(shot)
    run_script(shot.parent, "rm -rf shot")
    assert cluster.run_json_command("trash", "restore", shot)["omitted"]
    assert_restore_gives(cluster, shot, expected, "--replace")
    assert_restore_gives(cluster, shot, first | expected, "--all")


@pytest.mark.parametrize("removal", [
    "rm -rf shot/*; rmdir shot", "rm -rf shot/*; rm -rf shot", "find shot -delete",
    "find shot -type f -exec rm {} ';'; rm -r shot", "rm -rf shot & rm -rf shot || wait",
    "mkdir empty; rsync -a --delete empty/ shot; rmdir shot", "rm shot/a; rm -r shot/cache"])
def test_removal_in_several_steps_returns_whole(cluster: Any, shot: Path, removal: str) -> None:
    run_script(shot, "mkdir -p cache/deep; echo 1 >a; for name in b c cache/{1..20} cache/deep/d; "
                     "do cp a $name; done")
    expected = read_tree(shot)
    run_script(shot.parent, removal + "; wait")
    assert_restore_gives(cluster, shot, expected)


def test_only_the_latest_directory_of_a_name_returns(cluster: Any, shot: Path) -> None:
    run_script(shot.parent, "touch shot/old; rm -r shot; mkdir shot; touch shot/{a,b}; rm -r shot")
    cluster.run_command("trash", "restore", shot / "a")
    assert_restore_gives(cluster, shot, {"a": b"", "b": b""})


def test_repetition_does_not_replace_a_restored_file(cluster: Any, shot: Path) -> None:
    run_script(shot, "echo 1 >scene; echo 2 >scene; rm scene")
    assert_restore_gives(cluster, shot, {"scene": b"2\n"}, "--replace")


def test_temporary_file_returns_by_its_path(cluster: Any, shot: Path) -> None:
    path = shot / ".scene.swp"
    path.open("x").close()
    path.unlink()
    assert cluster.run_json_command("trash", "restore", shot) == {
        "restored_count": 0, "skipped": [], "omitted": [{"path": "/shot/.scene.swp"}]}
    cluster.run_command("trash", "restore", path)
    assert os.listdir(shot) == [path.name]


def test_creator_that_lists_its_files_removes_ordinary_ones(cluster: Any, shot: Path) -> None:
    (shot / "frame").open("x").close()
    for name in os.listdir(shot):
        (shot / name).unlink()
    assert_restore_gives(cluster, shot, {"frame": b""})
