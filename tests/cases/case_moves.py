"""The steps of a `lun move` that several scripts share."""

import os
import shutil
from pathlib import Path

from administration import choose_address, edit_config
from case_calls import try_call
from fault_cluster import FaultCluster


def start_successor(cluster: FaultCluster, index: int) -> list[str]:
    """Starts block-`index + 2` with the LUNs of block-`index`, and returns the move's arguments."""
    with edit_config(cluster) as config:
        server = config["block_servers"][index]
        server |= {"name": f"block-{index + 2}", "address": choose_address(cluster, 40 + index)}
    cluster.start_process(server["name"])
    lun_ids = [str(lun["id"]) for lun in server["luns"]]
    return ["lun", "move", *lun_ids, "--attest-off", f"block-{index}"]


def restore_without_last_server(cluster: FaultCluster, backup_path: Path) -> None:
    """The LUNs of block-1 then await their adoption."""
    names = cluster.get_names("metadata-")
    cluster.kill(*names, "block-1")
    for name in names:
        shutil.rmtree(cluster.directory / name)
    with edit_config(cluster) as config:
        config["block_servers"].pop()
    cluster.run_command("backup", "restore", backup_path, "--name", names[0])
    for name in names:
        cluster.start_process(name)
    cluster.get_leader()
    cluster.run_command("backup", "adopt", "--all")
    cluster.wait_until_writable(0)


def stall_until_killed(cluster: FaultCluster, *names: str) -> None:
    """Keeps the block servers `names` from storing the watermark."""
    cluster.enable_disk_stalls(*names)
    for name in names:
        (cluster.directory / f"stalled-disks/{cluster.get_pid(name)}").write_text("0\n")


def is_mount_served(cluster: FaultCluster, directory_name: str = "created") -> bool:
    mount_path = cluster.get_mount_path(0)
    outcomes = [try_call(os.listdir, mount_path), try_call(os.mkdir, mount_path / directory_name)]
    print(f"listdir and mkdir: {outcomes}")
    return set(outcomes) == {"ok"}
