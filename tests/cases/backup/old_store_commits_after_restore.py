"""Old replicas that boot after a restore elect a leader and acknowledge mutations that the volume
never gets (P2).
"""

import signal
import subprocess
import time

import harness
from administration import edit_config, make_replica_entry, pop_server
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def list_names(path):
    return subprocess.run(
        ["timeout", "20", "ls", path], capture_output=True, text=True
    ).stdout.split()


def run_case():
    with start_cluster(mounts=2, size="128M") as cluster:
        mount = cluster.get_mount_path(0)
        (mount / "frame").write_bytes(b"data")
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        old_config_path = cluster.write_config_variant("old.toml", {})

        # A rack with the three replicas and block-1 loses power. The administrator follows
        # docs/backup.md: new replica machines, and block-0 takes the LUNs of block-1.
        old_names = cluster.get_names("metadata-")
        cluster.kill(*old_names, "block-1")
        entries = [make_replica_entry(cluster, index) for index in (3, 4, 5)]
        with edit_config(cluster) as config:
            config["metadata_servers"] = entries
            lost_server = pop_server(config["block_servers"], "block-1")
            config["block_servers"][0]["luns"] += lost_server["luns"]
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        cluster.start_process("block-0")
        harness.wait_until(
            lambda: cluster.get_status()["block_servers"][0]["state"] != "unreachable",
            "block-0 answered",
            timeout=30,
        )
        run_and_print(cluster, "backup", "restore", backup_path, "--name", "metadata-3", check=True)
        for entry in entries:
            cluster.start_process(entry["name"])
        cluster.run_command("backup", "adopt", "--all")
        run_and_print(cluster, "wait-healthy", "--timeout", "30s", check=True)
        cluster.kill("mount-1")
        cluster.start_process("mount-1")
        harness.wait_until(
            lambda: list_names(cluster.get_mount_path(1)),
            "mount-1 served the restored store",
            timeout=40,
        )

        # The power returns, and the old replicas start with their own file. block-1 stays off.
        # mount-0 has kept running, as step 1 allows, and knows only the old replicas.
        for name in old_names[:2] if IS_CONTROL else old_names:
            cluster.start_process(name, old_config_path)
        is_acknowledged = False
        deadline = time.monotonic() + 25
        while not is_acknowledged and time.monotonic() < deadline:
            result = subprocess.run(
                ["timeout", "20", "mv", mount / "frame", mount / "approved_frame"],
                capture_output=True,
            )
            is_acknowledged = result.returncode == 0
            time.sleep(0.2)
        restored_names = list_names(cluster.get_mount_path(1))
        print(
            f"rename on mount-0 acknowledged: {is_acknowledged}; names on mount-1: {restored_names}"
        )
        print(f"leader of the restored store: {cluster.get_status()['leader']}")
        cluster.config_path, new_config_path = old_config_path, cluster.config_path
        print(f"leader of the old store: {cluster.get_status()['leader']}")
        cluster.config_path = new_config_path
        assert_correct(not is_acknowledged or "approved_frame" in restored_names)


if __name__ == "__main__":
    run_and_exit(run_case)
