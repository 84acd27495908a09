"""`sync` beside another run, and after a fence."""

import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from harness import ARENAFS, TIMEOUT_SECONDS, wait_until

MIB = 1 << 20


@pytest.fixture
def cluster(start_cluster: Any) -> Any:
    return start_cluster(size="2G", arena_size="8M")


@pytest.fixture
def source(scratch_directory: Path) -> Path:
    (scratch_directory / "source").mkdir()
    return scratch_directory / "source"


def start_sync(cluster: Any, source: Path) -> Any:
    return cluster.start_child(ARENAFS, "sync", source, "/copy", "--verify", "--config",
                               cluster.config_path, stdout=subprocess.DEVNULL)


def pause_replacement(cluster: Any, source: Path) -> Any:
    """Returns a run that is paused while its copy of a changed file has a temporary name."""
    copy = cluster.get_mount_path(0) / "copy"
    (source / "frame").write_bytes(b"version 1")
    cluster.run_command("sync", source, copy)
    while True:
        (source / "frame").write_bytes(os.urandom(MIB) * 48)
        process = start_sync(cluster, source)
        while len(os.listdir(copy)) == 1 and process.poll() is None:
            pass
        process.send_signal(signal.SIGSTOP)
        if len(os.listdir(copy)) == 2:
            return process
        process.send_signal(signal.SIGCONT)
        process.wait(TIMEOUT_SECONDS)


def test_paused_run_does_not_replace_a_newer_copy(cluster: Any, source: Path) -> None:
    first = pause_replacement(cluster, source)
    (source / "staged").write_bytes(b"version 3")
    (source / "staged").rename(source / "frame")
    cluster.run_command("sync", source, "/copy")
    first.send_signal(signal.SIGCONT)
    assert first.wait(TIMEOUT_SECONDS) == 0 or cluster.get_status()["fence_count"] > 0
    copy = cluster.get_mount_path(0) / "copy"
    assert {path.name: path.read_bytes() for path in copy.iterdir()} == {"frame": b"version 3"}


def pause_creation(cluster: Any, source: Path) -> Any:
    """Returns a run that is paused before the reply to the creation of its temporary name.

    That reply waits for the cache lease of a paused mount.
    """
    copy = cluster.get_mount_path(0) / "copy"
    while True:
        (source / "frame").write_bytes(b"version 1")
        cluster.run_command("sync", source, copy)
        (source / "frame").write_bytes(os.urandom(MIB) * 48)
        inode_count = cluster.get_status()["inode_count"]
        os.listdir(copy)
        cluster.pause("mount-0")
        process = start_sync(cluster, source)
        while cluster.get_status()["inode_count"] <= inode_count and process.poll() is None:
            pass
        process.send_signal(signal.SIGSTOP)
        cluster.resume("mount-0")
        if len(os.listdir(copy)) == 2:
            return process
        process.send_signal(signal.SIGCONT)
        process.wait(TIMEOUT_SECONDS)


@pytest.mark.parametrize("pause_run", [pause_replacement, pause_creation])
def test_fenced_run_removes_its_incomplete_file(cluster: Any, source: Path, pause_run: Any) -> None:
    process = pause_run(cluster, source)
    wait_until(lambda: cluster.get_status()["fence_count"] > 0, "the run is fenced")
    process.send_signal(signal.SIGCONT)
    process.wait(TIMEOUT_SECONDS)
    assert os.listdir(cluster.get_mount_path(0) / "copy") == ["frame"]


def test_runs_that_start_together_all_succeed(cluster: Any, source: Path) -> None:
    copy = cluster.get_mount_path(0) / "copy"
    for _ in range(2):
        expected = {f"{index % 10}/{index}": os.urandom(2000) for index in range(200)}
        for name, data in expected.items():
            (source / name).parent.mkdir(exist_ok=True)
            (source / name).write_bytes(data)
        processes = [start_sync(cluster, source) for _ in range(3)]
        assert [process.wait(TIMEOUT_SECONDS) for process in processes] == [0] * 3
        assert {str(path.relative_to(copy)): path.read_bytes()
                for path in copy.glob("*/*")} == expected
