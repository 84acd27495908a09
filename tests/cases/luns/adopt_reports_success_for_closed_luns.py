"""`backup adopt` exits with 0 for the LUNs of a block server that missed the restore, and they
never open.
"""

import os
import shutil
import signal

import harness
from administration import edit_config, pop_server
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="128M") as cluster:
        (cluster.get_mount_path(0) / "frame").write_bytes(os.urandom(8 << 20))
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        replica_names = cluster.get_names("metadata-")
        cluster.kill(*replica_names)
        for name in replica_names:
            shutil.rmtree(cluster.directory / name)

        # block-1 is down during the restore. docs/backup.md: "A block server that you leave out
        # must be off". A configuration file from before the addition of block-1 has the same
        # effect.
        complete_config = cluster.config_path.read_text()
        if not IS_CONTROL:
            cluster.kill("block-1")
            with edit_config(cluster) as config:
                pop_server(config["block_servers"], "block-1")
        restore = run_and_print(
            cluster, "backup", "restore", backup_path, "--name", "metadata-0", check=False
        )
        if restore.returncode != 0:
            return
        for name in replica_names:
            cluster.start_process(name)
        cluster.get_leader()
        run_and_print(cluster, "backup", "adopt", "--all", check=True)

        # block-1 returns with its LUNs intact.
        cluster.config_path.write_text(complete_config)
        if not IS_CONTROL:
            cluster.start_process("block-1")
        harness.wait_until(
            lambda: cluster.get_status()["block_servers"][1]["state"] != "unreachable",
            "block-1 answered",
            timeout=30,
        )
        adoption = run_and_print(cluster, "backup", "adopt", "--all", check=False)
        health = run_and_print(cluster, "wait-healthy", "--timeout", "15s", check=False)
        if health.returncode != 0:
            print("restarting every server with the complete configuration file")
            server_names = replica_names + cluster.get_names("block-")
            cluster.kill(*server_names, signal_number=signal.SIGTERM)
            for name in server_names:
                cluster.start_process(name)
            cluster.get_leader()
            adoption = run_and_print(cluster, "backup", "adopt", "--all", check=False)
            health = run_and_print(cluster, "wait-healthy", "--timeout", "15s", check=False)
        assert_correct(adoption.returncode != 0 or health.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
