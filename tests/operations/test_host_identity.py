"""A block server whose host name stays the same while its boot or its machine changes."""

import os
import signal
import subprocess
import uuid

import pytest
from administration import edit_config, expect_refusal
from harness import ARENAFS, wait_until

BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id"

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/etc/machine-id"),
                                reason="replaces the machine id in a private mount namespace")


@pytest.fixture
def boot_server():
    """Returns a function that kills block-0 and starts it in a new boot of the given machine."""
    processes = []

    def stop_servers():
        for process in processes:
            process.kill()
            process.wait()

    def boot(cluster, machine_id):
        stop_servers()
        boot_id_path = cluster.directory / f"boot-{len(processes)}"
        boot_id_path.write_text(f"{uuid.uuid4()}\n")
        machine_id_path = cluster.directory / f"machine-{len(processes)}"
        machine_id_path.write_text(f"{machine_id}\n")
        # The namespace's copy of a mount would keep its daemon alive after the unmount.
        script = ("umount --all --lazy --no-canonicalize --types fuse.arenafs; "
                  f'mount --bind "$1" {BOOT_ID_PATH} && mount --bind "$2" /etc/machine-id && '
                  'shift 2 && exec "$@"')
        processes.append(subprocess.Popen(
            ["unshare", "--mount", "--propagation", "private", "sh", "-c", script, "sh",
             boot_id_path, machine_id_path, ARENAFS, "block-server", "--config",
             cluster.config_path, "--name", "block-0"]))

    yield boot
    stop_servers()


def list_problems(cluster):
    return str(cluster.get_status()["block_servers"][0].get("lun_problems"))


def test_reboot_needs_no_attestation_but_another_machine_does(start_cluster, boot_server):
    cluster = start_cluster(block_servers=1, size="64M")
    data = os.urandom(1 << 20)
    (cluster.get_mount_path(0) / "frame").write_bytes(data)
    cluster.kill("block-0", signal_number=signal.SIGTERM)
    with edit_config(cluster) as config:
        server = config["block_servers"][0]
        server["address"] = server["address"].replace("127.0.0.1", "localhost")
    lun_ids = [lun["id"] for lun in server["luns"]]
    for _ in range(2):
        boot_server(cluster, "first")
        cluster.run_command("wait-healthy")

    boot_server(cluster, "second")
    wait_until(lambda: "on another host" in list_problems(cluster), "the store refused the host")
    expect_refusal(cluster, "lun", "move", *lun_ids, message="pass --attest-off block-0")
    cluster.run_command("lun", "move", *lun_ids, "--attest-off", "block-0")
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == data
