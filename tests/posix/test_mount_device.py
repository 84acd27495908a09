"""The mount's type, source and loop device, and the reports of what the kernel refuses."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from fault_cluster import FaultCluster
from harness import ARENAFS, TIMEOUT_SECONDS, get_process_state, wait_until

pytestmark = [pytest.mark.skipif(os.geteuid() != 0, reason="the daemon needs capabilities"),
              pytest.mark.cluster_flags(mounts=1)]
DETECT_STALLS = Path(__file__).parents[2] / "scripts/detect-stalls.sh"


def read_disk_sequence(device: int) -> str:
    """Returns a value that changes when a loop device is released, or "" for a plain mount."""
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/diskseq")
    return path.read_text() if os.major(device) else ""


def test_mount_all_recognizes_the_mount(cluster: FaultCluster) -> None:
    path = cluster.get_mount_path(0)
    source = f"arenafs:{cluster.load_config()['volume_id']}"
    fstab = cluster.directory / "fstab"
    fstab.write_text(f"{source} {path} arenafs _netdev 0 0\n")
    assert "already mounted" in subprocess.check_output(
        ["mount", "--all", "--fake", "--verbose", "--fstab", fstab], text=True)
    assert subprocess.check_output(["df", "--output=source", path], text=True).split()[1] == source


@pytest.mark.parametrize("signals", [(signal.SIGSTOP, signal.SIGCONT),
                                     (signal.SIGSTOP, signal.SIGKILL), (signal.SIGKILL,)])
def test_umount_needs_no_daemon_and_frees_the_device(cluster: FaultCluster,
                                                     signals: tuple[int, ...]) -> None:
    path = cluster.get_mount_path(0)
    (path / "file").write_bytes(b"data")
    device = path.stat().st_dev
    disk_sequence = read_disk_sequence(device)
    process_id = cluster.get_pid("mount-0")
    os.kill(process_id, signals[0])
    try:
        wait_until(lambda: get_process_state(process_id) in "TXZ", "the signal took effect")
        subprocess.run(["umount", "--no-canonicalize", path], check=True, timeout=TIMEOUT_SECONDS)
    finally:
        for signal_number in signals[1:]:
            os.kill(process_id, signal_number)
    wait_until(lambda: get_process_state(process_id) in "XZ", "the daemon exited")
    if disk_sequence:
        wait_until(lambda: read_disk_sequence(device) != disk_sequence, "the device was released")


def test_exclusive_mount_names_the_container_of_the_old_daemon(cluster: FaultCluster) -> None:
    path = cluster.get_mount_path(0)
    # The namespace must keep no other cluster's mounts.
    script = ('findmnt -ln -o TARGET -t fuse.arenafs,fuseblk.arenafs | grep -vxF "$1" | '
              "xargs -r umount --lazy --no-canonicalize; echo; exec sleep infinity")
    container = cluster.start_child("unshare", "--mount", "sh", "-c", script, "sh", path,
                                    stdout=subprocess.PIPE)
    assert container.stdout and container.stdout.readline()
    subprocess.run(["umount", path], check=True)
    result = subprocess.run([ARENAFS, "mount", "--config", cluster.config_path, "--name", "mount-0",
                             "--exclusive", path],
                            capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert f"daemon has pid={cluster.get_pid('mount-0')} " in result.stderr
    assert f"pid={container.pid} still has the volume at {path}" in result.stderr


def test_quickstart_detects_a_stall(cluster: FaultCluster) -> None:
    path = cluster.get_mount_path(0)
    assert subprocess.call([DETECT_STALLS, "20", path, "--", "sleep", "2"]) == 0
    assert subprocess.call([DETECT_STALLS, "20", path, "--", "false"]) == 1
    # The open of a FIFO waits for a reader.
    os.mkfifo(path / ".stall-probe")
    result = subprocess.run([DETECT_STALLS, "0.1", path, "--", "sleep", "infinity"],
                            capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1 and "stalled" in result.stderr
