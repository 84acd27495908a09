"""A block server whose host name stays the same while its boot or its machine changes."""

import contextlib
import os
import signal
import subprocess
import uuid

import pytest
from administration import edit_config, expect_refusal
from case_faults import attach_loop_devices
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

    def boot(cluster, machine_id, is_virtual=True):
        stop_servers()
        boot_id_path = cluster.directory / f"boot-{len(processes)}"
        boot_id_path.write_text(f"{uuid.uuid4()}\n")
        machine_id_path = cluster.directory / f"machine-{len(processes)}"
        machine_id_path.write_text(f"{machine_id}\n")
        cpuinfo_path = cluster.directory / "cpuinfo"
        cpuinfo_path.write_text(f"flags\t\t: fpu{' hypervisor' if is_virtual else ''}\n")
        adapter_path = cluster.directory / "adapters/eth0"
        (adapter_path / "device").mkdir(parents=True, exist_ok=True)
        (adapter_path / "addr_assign_type").write_text("0\n")
        (adapter_path / "address").write_text("00:00:5e:00:53:01\n")
        # The namespace's copy of a mount would keep its daemon alive after the unmount.
        script = ("umount --all --lazy --no-canonicalize --types fuse.arenafs,fuseblk.arenafs; "
                  f'mount --bind "$1" {BOOT_ID_PATH} && mount --bind "$2" /etc/machine-id && '
                  'mount --bind "$3" /proc/cpuinfo && mount --bind "$4" /sys/class/net && '
                  'shift 4 && exec "$@"')
        processes.append(subprocess.Popen(
            ["unshare", "--mount", "--propagation", "private", "sh", "-c", script, "sh",
             boot_id_path, machine_id_path, cpuinfo_path, adapter_path.parent, ARENAFS,
             "block-server", "--config", cluster.config_path, "--name", "block-0"]))
        return processes[-1]

    yield boot
    stop_servers()


def list_problems(cluster):
    return str(cluster.get_status()["block_servers"][0].get("lun_problems"))


def name_server_by_host(cluster):
    """Stops block-0, replaces its loopback literal with a host name, and returns its LUN ids."""
    cluster.kill("block-0", signal_number=signal.SIGTERM)
    with edit_config(cluster) as config:
        server = config["block_servers"][0]
        server["address"] = server["address"].replace("127.0.0.1", "localhost")
    return [lun["id"] for lun in server["luns"]]


def test_reboot_needs_no_attestation_but_another_machine_does(start_cluster, boot_server):
    cluster = start_cluster(block_servers=1, size="64M")
    data = os.urandom(1 << 20)
    (cluster.get_mount_path(0) / "frame").write_bytes(data)
    lun_ids = name_server_by_host(cluster)
    for _ in range(2):
        boot_server(cluster, "first")
        cluster.run_command("wait-healthy")

    boot_server(cluster, "second")
    wait_until(lambda: "on another host" in list_problems(cluster), "the store refused the host")
    expect_refusal(cluster, "lun", "move", *lun_ids, message="pass --attest-off block-0")
    cluster.run_command("lun", "move", *lun_ids, "--attest-off", "block-0")
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == data


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.mark.parametrize(("is_released", "is_virtual"),
                         [(False, True), (True, True), (False, False)])
def test_reboot_without_release_withholds_granted_arenas(exit_stack, start_cluster, boot_server,
                                                         is_released, is_virtual):
    """The earlier boot can be a paused clone of a virtual machine, with a write to its device."""
    cluster = start_cluster(block_servers=1, size="256M")
    lun_ids = name_server_by_host(cluster)
    devices = exit_stack.enter_context(attach_loop_devices(cluster.get_lun_paths()))
    with edit_config(cluster) as config:
        for lun in config["block_servers"][0]["luns"]:
            lun["path"] = devices[lun["id"]]
    process = boot_server(cluster, "first", is_virtual)
    cluster.run_command("wait-healthy")
    (cluster.get_mount_path(0) / "frame").write_bytes(b"data")
    free_bytes = cluster.get_status()["free_bytes"]
    if is_released:
        # Without replicas, as in a shutdown of all machines, only the LUNs record the release.
        replica_names = cluster.get_names("metadata-")
        cluster.kill(*replica_names)
        process.terminate()
        process.wait()
        for name in replica_names:
            cluster.start_process(name)
    boot_server(cluster, "first", is_virtual)
    cluster.run_command("wait-healthy")
    cluster.run_command("fence", "mount-0")
    is_quarantined = is_virtual and not is_released
    assert (cluster.get_status()["free_bytes"] != free_bytes) == is_quarantined
    assert ("Withheld:" in cluster.run_command("status").stdout) == is_quarantined
    if is_quarantined:
        expect_refusal(cluster, "lun", "move", *lun_ids, "--reuse-space",
                       message="has no fence method")
        assert cluster.get_status()["free_bytes"] != free_bytes


@pytest.mark.parametrize("method", ["agent", "process"])
def test_only_a_fence_agent_excludes_an_earlier_boot(exit_stack, start_cluster, boot_server,
                                                     method):
    cluster = start_cluster(block_servers=1, size="256M")
    name_server_by_host(cluster)
    devices = exit_stack.enter_context(attach_loop_devices(cluster.get_lun_paths()))
    with edit_config(cluster) as config:
        server = config["block_servers"][0]
        server["fence_agent"] = {"program": "/bin/false", "options_file": "/dev/null"}
        for lun in server["luns"]:
            lun.update(path=devices[lun["id"]], direct_io=True, fence=method)
    boot_server(cluster, "first")
    cluster.run_command("wait-healthy")
    (cluster.get_mount_path(0) / "frame").write_bytes(b"data")
    boot_server(cluster, "first")
    cluster.run_command("wait-healthy")
    lun_ids = range(len(devices))
    if method == "process":
        expect_refusal(cluster, "lun", "move", *lun_ids, "--timeout", "5s",
                       message="has not fenced block-0")
        cluster.run_command("lun", "move", *lun_ids, "--attest-off", "block-0")
    cluster.run_command("fence", "mount-0")
    assert (cluster.get_status()["withheld_bytes"] == 0) == (method == "agent")


def test_one_power_off_fences_the_luns_of_every_new_owner(exit_stack, start_cluster, boot_server):
    """Each new owner but the first finds the host already off, which alone proves nothing."""
    cluster = start_cluster(block_servers=3, size="384M", paths=2)
    cluster.kill(*cluster.get_names("block-"), signal_number=signal.SIGTERM)
    lun_paths, agent_path = cluster.get_lun_paths(), cluster.directory / "agent"
    with edit_config(cluster) as config:
        for server in config["block_servers"]:
            devices = exit_stack.enter_context(attach_loop_devices(lun_paths))
            server["fence_agent"] = {"program": str(agent_path), "options_file": "/dev/null"}
            for lun in server["luns"]:
                lun.update(path=devices[lun["id"]], direct_io=True, fence="agent")
            for lun in server["standby_luns"]:
                lun["path"] = devices[lun["id"]]
    lun_ids = {lun["id"] for lun in config["block_servers"][0]["luns"]}

    def get_owner_names():
        return {lun["server"] for lun in cluster.get_status()["luns"] if lun["id"] in lun_ids}

    process = boot_server(cluster, "first")
    agent_path.write_text(f"""#!/bin/sh
        case $(cat) in
        *action=off) mkdir "$0.off" && kill -KILL {process.pid} || echo Success: Already OFF ;;
        *action=status) [ ! -e "$0.off" ] || exit 2 ;;
        esac""")
    agent_path.chmod(0o755)
    wait_until(lambda: lun_ids <= set(cluster.get_status()["block_servers"][0].get(
        "open_lun_ids", [])), "block-0 has opened its LUNs")
    for name in ("block-1", "block-2"):
        cluster.start_process(name)
    cluster.run_command("wait-healthy")

    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: get_owner_names() == {"block-1", "block-2"}, "the LUNs have moved")
    cluster.run_command("fence", "mount-0")
    assert process.wait() == -signal.SIGKILL
    assert not any(lun["unfenced_servers"] for lun in cluster.get_status()["luns"])
