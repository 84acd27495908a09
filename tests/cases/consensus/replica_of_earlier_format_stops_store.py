"""A replica whose directory is from before `format --force`, and has a later term, stops the
other replicas (C2, C4, P1).

The earlier format has had a restore, so the replica has a snapshot and a later store epoch.
"""

import shutil
import signal
import time

from case_calls import list_unreadable_files
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def restore_backup(cluster):
    backup_path = cluster.directory / "trial.backup"
    cluster.run_command("backup", "create", backup_path)
    cluster.kill("mount-0", signal_number=signal.SIGTERM)
    cluster.kill(*cluster.get_names("metadata-"))
    cluster.run_command("backup", "restore", backup_path, "--name", "metadata-2", "--force")
    cluster.run_command("backup", "adopt", "--all")
    cluster.start()


def run_case():
    """--control leaves the second format out."""
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        directory, old_directory = cluster.directory / "metadata-2", cluster.directory / "old"
        restore_backup(cluster)
        cluster.stop()
        shutil.copytree(directory, old_directory)
        if not IS_CONTROL:
            cluster.run_command("format", "--force")
        cluster.start()
        contents = {f"frame-{index}": bytes([index]) * 1000 for index in range(2)}
        for name, data in contents.items():
            (cluster.get_mount_path(0) / name).write_bytes(data)

        cluster.kill("metadata-2")
        shutil.rmtree(directory)
        old_directory.rename(directory)
        cluster.start_process("metadata-2")
        time.sleep(3)
        cluster.kill("metadata-0")
        cluster.start_process("metadata-0")
        time.sleep(3)
        assert_correct(not list_unreadable_files(cluster.get_mount_path(0), contents))
        if IS_CONTROL:
            return
        assert_correct("different runs of `arenafs format`"
                       in run_and_print(cluster, "status").stdout)
        cluster.kill("metadata-2")
        shutil.rmtree(directory)
        cluster.start()
        cluster.run_command("wait-healthy")
        cluster.run_command("transfer-leadership", "metadata-2")
        cluster.restart_mounts([0])
        assert_correct(not list_unreadable_files(cluster.get_mount_path(0), contents))


if __name__ == "__main__":
    run_and_exit(run_case)
