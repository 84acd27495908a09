"""The systemd units and the configurations of gateways."""

import os
import re
import subprocess

import pytest
from harness import REPOSITORY, TIMEOUT_SECONDS


@pytest.mark.parametrize("is_id_set", [True, False])
def test_mount_unit_stops_waiting_when_daemon_exits(tmp_path, is_id_set):
    unit = (REPOSITORY / "packaging/systemd/arenafs-mount@.service").read_text()
    command = re.search(r"^ExecStartPost=(.*)", unit, re.MULTILINE)[1]
    with subprocess.Popen(["true"]) as daemon:
        environment = os.environ | ({"MAINPID": str(daemon.pid)} if is_id_set else {})
    result = subprocess.run("exec " + command.replace("$$", "$").replace("%f", str(tmp_path)),
                            shell=True, env=environment, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1


def test_only_servers_that_enforce_acls_have_a_configuration():
    """The cases of the kernel's NFS server are skipped on a kernel without it."""
    directory = REPOSITORY / "packaging/exports"
    assert {path.name for path in directory.iterdir()} == {"arenafs.exports", "smb.conf"}
    options = re.search(r"^/arenafs \S+\((.*)\)$", (directory / "arenafs.exports").read_text(),
                        re.MULTILINE)[1]
    assert {"sync", "root_squash", "mountpoint", "fsid"} <= set(re.split("[,=]", options))
