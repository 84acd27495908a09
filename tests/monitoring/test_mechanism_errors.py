"""A mechanism that the kernel refuses appears in the log and in /health, and stalls no write."""

import os
import subprocess

import pytest
from c_library import LIBC
from harness import ARENAFS, get_process_state, wait_until
from monitored_cluster import MonitoredCluster

# Hides the loop devices, without which Linux 6.18 to 7.3 send no SYNCFS.
NAMESPACE_SCRIPT = ("umount --all --lazy --no-canonicalize --types fuse.arenafs,fuseblk.arenafs; "
                    'mount --bind /dev/null /dev/loop-control; exec "$@"')


@pytest.mark.skipif(os.geteuid() != 0, reason="the daemon needs capabilities")
def test_syncfs_commits_or_fails_health(cluster: MonitoredCluster) -> None:
    cluster.run_command("keygen", "--mount", "plain")
    mount_point = cluster.directory / "plain"
    mount_point.mkdir()
    with open(cluster.directory / "log/plain.log", "w") as log:
        daemon = cluster.start_child("unshare", "--mount", "sh", "-c", NAMESPACE_SCRIPT, "sh",
                                     ARENAFS, "mount", "--config", cluster.config_path,
                                     "--name", "plain", mount_point, stdout=log, stderr=log)
    wait_until(lambda: " syncfs" in cluster.read_log("plain"), "the probe ended")
    with open(f"/proc/{daemon.pid}/root{mount_point}/frame", "wb", 0) as file:
        subprocess.run(["echo"], stdout=file, check=True, timeout=20)
        file.write(b"data")
        assert LIBC.syncfs(file.fileno()) == 0
        if "syncfs commits through" in cluster.read_log("plain"):
            assert (cluster.get_mount_path(0) / "frame").read_bytes() == b"\ndata"
            cluster.wait_for_health("plain", 200, "ok")
        else:
            cluster.wait_for_health("plain", 503, "syncfs: it commits nothing")
    daemon.terminate()
    wait_until(lambda: get_process_state(daemon.pid) in "XZ", "the daemon exited")
