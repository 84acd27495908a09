"""After a restore, the key of a member that was retired after the backup mounts the volume again.
"""

import os
import shutil
import signal

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        backup_path = cluster.directory / "metadata.backup"
        cluster.kill("mount-1", signal_number=signal.SIGTERM)
        cluster.run_command("backup", "create", backup_path)
        cluster.run_command("member", "retire", "mount-1")
        if IS_CONTROL:
            cluster.run_command("backup", "create", backup_path)
        replica_names = cluster.get_names("metadata-")
        cluster.kill(*replica_names)
        for name in replica_names:
            shutil.rmtree(cluster.directory / name)
        run_and_print(cluster, "backup", "restore", backup_path, "--name", "metadata-0")
        cluster.run_command("backup", "adopt", "--all")
        for name in replica_names:
            cluster.start_process(name)
        cluster.get_leader()
        daemon = cluster.start_process("mount-1")
        wait_until(
            lambda: daemon.poll() is not None or os.path.ismount(cluster.get_mount_path(1)),
            "mount-1 was mounted or refused",
            40,
        )
        print(f"the retired member has mounted the volume: {daemon.poll() is None}")
        assert_correct(daemon.poll() is not None)


if __name__ == "__main__":
    run_and_exit(run_case)
