"""A restore leaves one block server out. While its LUNs await their adoption, the watermark must
still follow a `lun move` of the others (N281, O1).
"""

import shutil
import signal

from administration import edit_config
from case_moves import is_mount_served, start_successor
from case_setup import run_and_exit, run_and_print, start_cluster


def run_case() -> bool:
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.set_timers(operation_timeout="20s")
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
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

        cluster.kill("block-0", signal_number=signal.SIGTERM)
        run_and_print(cluster, *start_successor(cluster, 0), check=True)
        run_and_print(cluster, "replica", "list")
        return not is_mount_served(cluster)


if __name__ == "__main__":
    run_and_exit(run_case)
