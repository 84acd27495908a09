"""`backup restore` with a file that lists other replicas ends a store whose replicas all run and
answer.
"""

import os
import signal
import subprocess

from administration import edit_config, make_replica_entry
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="128M") as cluster:
        mount = cluster.get_mount_path(0)
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        data = os.urandom(1 << 20)
        (mount / "closed_after_the_backup").write_bytes(data)

        # The file of a restore rehearsal, or step 2 of docs/backup.md before step 1: it lists spare
        # machines as the replicas. The control keeps the replicas, and the restore is refused.
        running_config = cluster.config_path.read_text()
        if not IS_CONTROL:
            entries = [make_replica_entry(cluster, index) for index in (3, 4, 5)]
            with edit_config(cluster) as config:
                config["metadata_servers"] = entries
        name = cluster.load_config()["metadata_servers"][0]["name"]
        run_and_print(cluster, "backup", "restore", backup_path, "--name", name, check=False)
        cluster.config_path.write_text(running_config)

        health = run_and_print(cluster, "wait-healthy", "--timeout", "10s", check=False)
        if health.returncode != 0:
            print("restarting every server with the file of the running store")
            server_names = cluster.get_names("metadata-") + cluster.get_names("block-")
            cluster.kill(*server_names, signal_number=signal.SIGTERM)
            for name in server_names:
                cluster.start_process(name)
            health = run_and_print(cluster, "wait-healthy", "--timeout", "15s", check=False)
        result = subprocess.run(
            ["timeout", "20", "cat", mount / "closed_after_the_backup"], capture_output=True
        )
        print(f"read {len(result.stdout)} of {len(data)} bytes {result.stderr.decode().strip()}")
        assert_correct(health.returncode == 0)
        assert_correct(result.stdout == data)


if __name__ == "__main__":
    run_and_exit(run_case)
