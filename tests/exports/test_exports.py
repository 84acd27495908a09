"""The shipped configuration of Samba, in a network namespace of its own."""

import os
import re
import subprocess

import pytest
from harness import REPOSITORY, wait_until

# `long`, because the installation of the server enables its service.
pytestmark = [pytest.mark.long, pytest.mark.skipif(os.geteuid() != 0, reason="needs root")]

SAMBA_DIRECTORY_KEYS = ("private dir", "lock directory", "state directory", "cache directory",
                        "pid directory", "ncalrpc dir")


def read_config(name, cluster):
    return (REPOSITORY / "packaging/exports" / name).read_text().replace(
        "/mnt/arenafs", str(cluster.get_mount_path(0)))


def start_server(cluster, port, *command):
    """Returns a function that runs a client in the server's network namespace."""
    server = cluster.start_child(
        "unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-ec",
        'ip link set lo up; exec "$@"', "sh", *command, stdin=subprocess.DEVNULL)

    def run_client(*arguments):
        return subprocess.run(["nsenter", f"--net=/proc/{server.pid}/ns/net", *arguments],
                              stdout=subprocess.PIPE, text=True, check=True).stdout

    wait_until(lambda: os.readlink(f"/proc/{server.pid}/ns/net") != os.readlink("/proc/self/ns/net")
               and run_client("ss", "-Hlnt", f"sport = {port}"), "the server listens")
    return run_client


@pytest.fixture
def shot(cluster):
    """A directory on the mount that is not exported."""
    directory = cluster.get_mount_path(1) / "show" / "shot"
    directory.mkdir(parents=True)
    directory.chmod(0o777)
    return directory


def test_samba_shows_changes_and_previous_versions(cluster, shot, tmp_path):
    config_path = tmp_path / "smb.conf"
    config_path.write_text(
        "[global]\n" + "".join(f"{key} = {tmp_path}\n" for key in SAMBA_DIRECTORY_KEYS)
        + f"log file = {tmp_path}/log\nmap to guest = Bad User\nguest account = root\n"
        + "guest ok = yes\nload printers = no\n" + read_config("smb.conf", cluster))
    run_client = start_server(cluster, 445, "smbd", "--foreground", "-s", config_path)

    def run_smb(command):
        return run_client("smbclient", "-s", config_path, "-N", "//127.0.0.1/arenafs",
                          "-c", command)

    (shot / "frame").write_text("first\n")
    assert "first\n" in run_smb("get show/shot/frame -")
    cluster.run_command("snapshot", "schedule", "/show", "--every", "1h", "--keep", "2")
    wait_until(lambda: cluster.run_json_command("snapshot", "list")["snapshots"], "a snapshot")
    (shot / "frame").write_text("second\n")
    assert "second\n" in run_smb("get show/shot/frame -")
    version = re.search(r"@GMT-\S+", run_smb("allinfo show/shot/frame"))[0]
    assert "first\n" in run_smb(f"get {version}/show/shot/frame -")
    run_smb(f"put {config_path} show/shot/uploaded")
    assert (shot / "uploaded").read_text() == config_path.read_text()
