"""A cluster with `fence = "agent"`, whose block-0 runs on a host of its own with a mock switch."""

import contextlib
import signal
import uuid

from administration import edit_config
from case_faults import attach_loop_devices
from case_setup import ARENAFS, MIB, create_cluster_with_cleanups, run_and_print
from harness import wait_until

BOOT_SCRIPT = ("umount --all --lazy --no-canonicalize --types fuse.arenafs,fuseblk.arenafs; "
               'mount --bind "$1" /proc/sys/kernel/random/boot_id && '
               'mount --bind "$2" /etc/machine-id && shift 2 && exec "$@"')


def boot_first_server(cluster):
    """Starts block-0 in a new boot of its machine."""
    boot_path, machine_path = cluster.directory / str(uuid.uuid4()), cluster.directory / "machine"
    boot_path.write_text(f"{boot_path.name}\n")
    machine_path.write_text("first\n")
    with open(cluster.directory / "log/block-0.log", "a") as log:
        process = cluster.start_child(
            "unshare", "--mount", "--propagation", "private", "sh", "-c", BOOT_SCRIPT, "sh",
            boot_path, machine_path, ARENAFS, "block-server", "--config", cluster.config_path,
            "--name", "block-0", cwd=cluster.directory, stdout=log, stderr=log)
    (cluster.directory / "run/block-0.pid").write_text(f"{process.pid}\n")


def list_unfenced_names(cluster):
    return sorted({name for lun in cluster.get_status()["luns"]
                   for name in lun["unfenced_servers"]})


def attest_first_host(cluster):
    """Follows "Operation" in docs/failover.md."""
    original_text = cluster.config_path.read_text()
    with edit_config(cluster) as config:
        first, second = config["block_servers"]
        lun_ids = [lun["id"] for lun in first["luns"]]
        paths = {lun["id"]: lun["path"] for lun in second.pop("standby_luns")}
        second["luns"] += [lun | {"path": paths[lun["id"]]} for lun in first["luns"]]
        config["block_servers"] = [second]
    run_and_print(cluster, "lun", "move", *lun_ids, "--attest-off", "block-0", check=True)
    cluster.config_path.write_text(original_text)


@contextlib.contextmanager
def start_agent_cluster():
    """The host of block-0 is off while the file `agent.off` exists."""
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=2, size="512M", paths=2)
        cluster.kill(*cluster.get_names("block-"), signal_number=signal.SIGTERM)
        agent_path = cluster.directory / "agent"
        agent_path.write_text("""#!/bin/sh
            case $(cat) in
            *action=off) touch "$0.off" ;;
            *action=status) [ ! -e "$0.off" ] || exit 2 ;;
            esac""")
        agent_path.chmod(0o755)
        lun_paths = cluster.get_lun_paths()
        with edit_config(cluster) as config:
            for server in config["block_servers"]:
                devices = cleanups.enter_context(attach_loop_devices(lun_paths))
                server["fence_agent"] = {"program": str(agent_path), "options_file": "/dev/null"}
                for lun in server["luns"]:
                    lun.update(path=devices[lun["id"]], direct_io=True, fence="agent")
                for lun in server["standby_luns"]:
                    lun["path"] = devices[lun["id"]]
        lun_ids = {lun["id"] for lun in config["block_servers"][0]["luns"]}
        boot_first_server(cluster)
        wait_until(lambda: lun_ids <= set(cluster.get_status()["block_servers"][0].get(
            "open_lun_ids", [])), "block-0 has opened its LUNs")
        cluster.start_process("block-1")
        cluster.run_command("wait-healthy")
        yield cluster


def fence_first_server(cluster):
    """Kills block-0 while the mounts have grants, and returns once the agent has fenced it."""
    for path in cluster.get_mount_paths():
        (path / f"frame-{path.name}").write_bytes(bytes(8 * MIB))
    cluster.kill("block-0")
    wait_until(lambda: {lun["server"] for lun in cluster.get_status()["luns"]} == {"block-1"},
               "the LUNs have moved")
    for index in range(2):
        cluster.run_command("fence", f"mount-{index}")
        cluster.wait_until_writable(index)
    wait_until(lambda: not list_unfenced_names(cluster), "block-0 is fenced")


def restart_servers(cluster, *names):
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.start_process(name)
    wait_until(lambda: cluster.run_command("status", check=False).stdout, "a replica leads")
