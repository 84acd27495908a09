"""A rollback of replicas after a change of witnesses."""

import os
import shutil
import signal
import time

from administration import choose_address, edit_config
from case_moves import start_successor
from case_setup import IS_CONTROL, assert_correct, run_and_print, start_cluster
from harness import wait_until


def start_with_new_lun(cluster, server: dict, lun_id: int) -> None:
    lun = server["luns"][0] | {"id": lun_id, "path": f"new-{lun_id}.img"}
    with open(cluster.directory / lun["path"], "wb") as file:
        file.truncate(cluster.get_lun_paths()[0].stat().st_size)
    with edit_config(cluster) as config:
        config["block_servers"].append(server | {"luns": [lun]})
    run_and_print(cluster, "format", "--name", server["name"], check=True)
    cluster.start_process(server["name"])


def run_case(is_paused_leader: bool = False) -> None:
    """--control leaves the former server stopped."""
    with start_cluster(mounts=1, size="256M", block_servers=1) as cluster:
        root = cluster.get_mount_path(0)
        first_server = cluster.load_config()["block_servers"][0]
        leader = cluster.get_leader()
        lagging_name, empty_name = sorted(set(cluster.get_names("metadata-")) - {leader})
        if is_paused_leader:
            leader, lagging_name = lagging_name, leader
            cluster.run_command("transfer-leadership", leader)
            time.sleep(1)
            cluster.pause(lagging_name)
            # Keeps the later entries out of its socket buffers.
            for _ in range(100):
                os.mkdir(root / "shot")
                os.rmdir(root / "shot")
            time.sleep(4)
        else:
            cluster.kill(lagging_name)
        start_with_new_lun(
            cluster, first_server | {"name": "block-1", "address": choose_address(cluster, 50)}, 8)
        run_and_print(cluster, "lun", "add", 8, check=True)
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        run_and_print(cluster, *start_successor(cluster, 0), check=True)
        with open(root / "frame", "wb", 0) as file:
            file.write(b"acknowledged")
            os.fsync(file.fileno())

        cluster.kill(leader, empty_name, "mount-0")
        shutil.rmtree(cluster.directory / empty_name)
        if not IS_CONTROL:
            start_with_new_lun(cluster, first_server, 9)
        if not is_paused_leader:
            cluster.start_process(lagging_name)
        cluster.start_process(empty_name)
        if is_paused_leader:
            cluster.resume(lagging_name)
        time.sleep(6)
        print(f"leader without the complete log: {cluster.get_status()['leader']}")
        for name in (leader, "mount-0"):
            cluster.start_process(name)
        wait_until(root.is_mount, "mount-0 started")
        time.sleep(3)
        file_names = os.listdir(root)
        run_and_print(cluster, "status")
        print(f"file_names={file_names}")
        assert_correct("frame" in file_names)
