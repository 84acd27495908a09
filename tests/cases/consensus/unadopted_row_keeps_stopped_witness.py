"""A LUN moves from block-0 to block-1 after the backup, and the restore leaves block-1 out. A move
from block-0, which has every witness, must succeed.
"""

import signal

from administration import edit_config
from case_moves import is_mount_served, restore_without_last_server, start_successor
from case_setup import assert_correct, run_and_exit, run_and_print, start_cluster


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        cluster.kill("block-0", "block-1", signal_number=signal.SIGTERM)
        with edit_config(cluster) as config:
            lun = config["block_servers"][0]["luns"].pop()
            config["block_servers"][1]["luns"].append(lun)
        for name in ("block-0", "block-1"):
            cluster.start_process(name)
        run_and_print(cluster, "lun", "move", lun["id"], "--attest-off", "block-0", check=True)
        restore_without_last_server(cluster, backup_path)

        cluster.kill("block-0", signal_number=signal.SIGTERM)
        arguments = start_successor(cluster, 0)
        run_and_print(cluster, *arguments, check=True)
        cluster.wait_until_writable(0)
        assert_correct(is_mount_served(cluster))


if __name__ == "__main__":
    run_and_exit(run_case)
