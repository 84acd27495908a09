"""The systemd units and the configurations of gateways."""

import os
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import REPOSITORY, TIMEOUT_SECONDS, Cluster

MOUNT_UNIT = (REPOSITORY / "packaging/systemd/arenafs-mount@.service").read_text()


def run_start_check(mount_path: Path, is_id_set: bool = True) -> int:
    """Runs ExecStartPost after the exit of the main process, and returns its exit code."""
    command = re.search(r"^ExecStartPost=(.*)", MOUNT_UNIT, re.MULTILINE)[1]
    with subprocess.Popen(["true"]) as daemon:
        environment = os.environ | ({"MAINPID": str(daemon.pid)} if is_id_set else {})
    return subprocess.run("exec " + command.replace("$$", "$").replace("%f", str(mount_path)),
                          shell=True, env=environment, timeout=TIMEOUT_SECONDS).returncode


@pytest.mark.parametrize("is_id_set", [True, False])
def test_mount_unit_stops_waiting_when_daemon_exits(tmp_path, is_id_set):
    assert run_start_check(tmp_path, is_id_set) == 1


def test_mount_unit_does_not_accept_dead_mount(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(mounts=1)
    assert run_start_check(cluster.get_mount_path(0)) == 0
    cluster.kill("mount-0")
    assert run_start_check(cluster.get_mount_path(0)) == 1


def test_mount_unit_waits_for_store_without_timeout() -> None:
    assert "TimeoutStartSec=infinity" in MOUNT_UNIT.splitlines()


def test_only_servers_that_enforce_acls_have_a_configuration():
    """The cases of the kernel's NFS server are skipped on a kernel without it."""
    directory = REPOSITORY / "packaging/exports"
    assert {path.name for path in directory.iterdir()} == {"arenafs.exports", "smb.conf"}
    options = re.search(r"^/arenafs \S+\((.*)\)$", (directory / "arenafs.exports").read_text(),
                        re.MULTILINE)[1]
    assert {"sync", "root_squash", "mountpoint", "fsid"} <= set(re.split("[,=]", options))
