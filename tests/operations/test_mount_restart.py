"""`mount --restart` mounts again after a crash of its daemon."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from file_agent import FileAgent
from harness import TIMEOUT_SECONDS, Cluster, get_process_state, list_mount_points, wait_until
from system_calls import requires_root
from takeovers import (is_served, list_child_ids, pause_successor_before_token, start_daemon,
                       stop_first_mount, take_over)

pytestmark = requires_root


@pytest.fixture
def supervisor(cluster: Cluster) -> subprocess.Popen[str]:
    stop_first_mount(cluster)
    return start_daemon(cluster, "--restart")


def crash_daemon(cluster: Cluster, supervisor: subprocess.Popen[str], mount_path: Path) -> None:
    """Returns when the next daemon serves `mount_path`."""
    generation = cluster.get_member("mount-0")["generation"]
    os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
    wait_until(lambda: cluster.get_member("mount-0")["generation"] > generation
               and is_served(mount_path), "A is mounted again")


def read_mount_row(mount_path: Path) -> str:
    """Returns the row of the topmost mount."""
    return subprocess.check_output(
        ["findmnt", "--nocanonicalize", "--raw", "--output", "SOURCE,FSTYPE,OPTIONS",
         "--mountpoint", mount_path], text=True).splitlines()[-1]


def test_crashed_daemon_is_replaced(cluster: Cluster, supervisor: subprocess.Popen[str]) -> None:
    mount_path = cluster.get_mount_path(0)
    for has_takeover in (False, True, False):
        daemon_id = take_over(cluster) if has_takeover else list_child_ids(supervisor.pid)[0]
        generation = cluster.get_member("mount-0")["generation"]
        os.kill(daemon_id, signal.SIGKILL)
        wait_until(lambda: cluster.get_member("mount-0")["generation"] > generation
                   and is_served(mount_path), "A is mounted again")
        assert list_mount_points(mount_path) == [mount_path]
    take_over(cluster)
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
    assert not list_mount_points(mount_path)
    assert cluster.get_member("mount-0")["state"] == "left"


def test_successor_of_a_crashed_daemon_is_supervised(cluster: Cluster,
                                                     supervisor: subprocess.Popen[str]) -> None:
    mount_path = cluster.get_mount_path(0)
    job = FileAgent(cluster)
    descriptor = job.run_call("open", mount_path / "frame", os.O_RDONLY)
    [daemon_id] = list_child_ids(supervisor.pid)
    successor_id = pause_successor_before_token(cluster, daemon_id)
    os.kill(daemon_id, signal.SIGKILL)
    os.kill(successor_id, signal.SIGCONT)
    wait_until(lambda: get_process_state(daemon_id) == "X", "the daemon has been reaped")
    assert job.run_call("read_data", descriptor, 10) == b"text".hex()

    os.kill(successor_id, signal.SIGKILL)
    wait_until(lambda: cluster.get_status()["fence_count"] == 1 and is_served(mount_path),
               "A is mounted again")
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0


def test_restarts_continue_until_an_unmount(cluster: Cluster,
                                            supervisor: subprocess.Popen[str]) -> None:
    mount_path = cluster.get_mount_path(0)
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text + "[unknown]\n")
    os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
    wait_until(lambda: cluster.read_log("mount-0").count("exit_code=1;") >= 2, "two starts failed")
    # The dead mount keeps programs from writing to the local disk.
    assert list_mount_points(mount_path) == [mount_path]
    subprocess.run(["umount", "--lazy", mount_path], check=True)
    assert supervisor.wait(TIMEOUT_SECONDS) == 1
    cluster.config_path.write_text(text)


@pytest.mark.parametrize("is_baseline", [False, True])
@pytest.mark.parametrize("uses_signal", [False, True])
def test_local_directory_is_never_reachable(cluster: Cluster, monkeypatch: pytest.MonkeyPatch,
                                            is_baseline: bool, uses_signal: bool) -> None:
    if is_baseline:
        monkeypatch.setenv("ARENAFS_BASELINE_KERNEL", "1")
    mount_path = cluster.get_mount_path(0)
    stop_first_mount(cluster)
    (mount_path / "local").touch()
    supervisor = start_daemon(cluster, "--restart")
    first_row = read_mount_row(mount_path)
    job = cluster.start_child("sh", "-c", 'until [ -e "$0" ]; do :; done', mount_path / "local")
    for _ in range(3):
        crash_daemon(cluster, supervisor, mount_path)
        assert read_mount_row(mount_path) == first_row
        assert list_mount_points(mount_path) == [mount_path]
    assert job.poll() is None
    if uses_signal:
        supervisor.terminate()
    else:
        subprocess.run(["umount", "--lazy", mount_path], check=True)
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
    assert not list_mount_points(mount_path)
    assert job.wait(TIMEOUT_SECONDS) == 0


def test_moved_mount_is_replaced_at_its_new_path(cluster: Cluster,
                                                 supervisor: subprocess.Popen[str]) -> None:
    first_path, new_path = cluster.get_mount_path(0), cluster.directory / "new path"
    new_path.mkdir()
    subprocess.run(["mount", "--bind", first_path, new_path], check=True)
    subprocess.run(["umount", first_path], check=True)
    for _ in range(2):
        crash_daemon(cluster, supervisor, new_path)
    assert not list_mount_points(first_path)
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
    assert not list_mount_points(new_path)


def test_aborted_connection_is_replaced(cluster: Cluster,
                                        supervisor: subprocess.Popen[str]) -> None:
    mount_path = cluster.get_mount_path(0)
    job = FileAgent(cluster)
    job.run_call("open", mount_path / "frame", os.O_RDONLY)
    daemon_id = take_over(cluster)
    assert subprocess.run(["umount", "--force", mount_path]).returncode != 0
    wait_until(lambda: get_process_state(daemon_id) == "X" and is_served(mount_path),
               "A is mounted again")
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
