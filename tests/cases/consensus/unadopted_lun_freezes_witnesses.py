"""A restore leaves one block server out. While its LUNs await their adoption, the watermark must
still follow a `lun move` of the others.
"""

import signal

from case_moves import is_mount_served, restore_without_last_server, start_successor
from case_setup import assert_correct, run_and_exit, run_and_print, start_cluster


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.set_timers(operation_timeout="20s")
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        restore_without_last_server(cluster, backup_path)

        cluster.kill("block-0", signal_number=signal.SIGTERM)
        result = run_and_print(cluster, *start_successor(cluster, 0))
        run_and_print(cluster, "replica", "list")
        assert_correct(result.returncode == 0)
        assert_correct(is_mount_served(cluster))


if __name__ == "__main__":
    run_and_exit(run_case)
