"""`mount --restart` mounts again after a crash of its daemon."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from file_agent import FileAgent
from harness import (ARENAFS, TIMEOUT_SECONDS, Cluster, get_process_state, list_mount_points,
                     wait_until)
from system_calls import requires_root
from takeovers import list_child_ids, pause_successor_before_token, take_over

pytestmark = requires_root


def is_served(mount_path: Path) -> bool:
    try:
        return (mount_path / "frame").read_text() == "text"
    except OSError:
        return False


@pytest.fixture
def supervisor(cluster: Cluster) -> subprocess.Popen[str]:
    (cluster.get_mount_path(1) / "frame").write_text("text")
    cluster.kill("mount-0", signal_number=signal.SIGTERM)
    with open(cluster.directory / "log/mount-0.log", "a") as log:
        process = cluster.start_child(ARENAFS, "mount", "--restart", "--exclusive", "--name",
                                      "mount-0", "--config", cluster.config_path,
                                      cluster.get_mount_path(0), stderr=log)
    wait_until(lambda: is_served(cluster.get_mount_path(0)), "A is mounted")
    return process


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
