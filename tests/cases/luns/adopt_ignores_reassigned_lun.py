"""A host with a block server is lost together with the store. Its LUNs are listed under the running
server, as in step 2 of docs/backup.md, but `backup adopt --all` fails with "does not serve LUN 1".
"""

import shutil
import signal

from administration import edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until


def run_case() -> None:
    """--control restarts block-0 after the edit, which the procedure does not require."""
    with start_cluster(mounts=1, size="256M") as cluster:
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        names = cluster.get_names("metadata-")
        cluster.kill("block-1", *names)
        for name in names:
            shutil.rmtree(cluster.directory / name)
        with edit_config(cluster) as config:
            config["block_servers"][0]["luns"] += config["block_servers"].pop()["luns"]
        if IS_CONTROL:
            cluster.kill("block-0", signal_number=signal.SIGTERM)
            cluster.start_process("block-0")
            wait_until(lambda: cluster.read_log("block-0").count("block-0 started") == 2,
                       "block-0 restarted")
        run_and_print(cluster, "backup", "restore", backup_path, "--name", names[0], check=True)
        for name in names:
            cluster.start_process(name)
        cluster.get_leader()
        assert_correct(run_and_print(cluster, "backup", "adopt", "--all").returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
