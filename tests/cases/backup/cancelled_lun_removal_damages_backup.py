"""After `lun remove` is interrupted and cancelled, the LUN's old blocks are reused, although the
latest backup refers to them. A restore then gives EIO for files that nobody has changed, also if
the backup has a snapshot, and no LUN was removed (A7, A12, O1).
"""

import os
import shutil
import signal

from case_calls import list_unreadable_files
from case_setup import (ARENAFS, IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)
from harness import wait_until

OPEN_BUG = "G9"
LUN_IDS = (0, 2, 4, 6)


def count_used_bytes(cluster):
    return sum(lun["used_bytes"] for lun in cluster.run_json_command("lun", "list")
               if lun["id"] in LUN_IDS)


# --control omits the removal.
def run_case():
    with start_cluster(mounts=1, size="512M", arena_size="4M", paths=2) as cluster:
        mount_path, backup_directory = cluster.get_mount_path(0), cluster.directory / "backups"
        backup_directory.mkdir()
        contents = {f"frame-{index}": os.urandom(MIB) for index in range(80)}
        for name, data in contents.items():
            (mount_path / name).write_bytes(data)
        cluster.run_command("backup", "create", backup_directory, "--keep", 24, "--snapshot")
        backup_path, = backup_directory.glob("*.backup")

        if not IS_CONTROL:
            used_bytes = count_used_bytes(cluster)
            removal = cluster.start_child(ARENAFS, "lun", "remove", *LUN_IDS, "--rate", "2M",
                                          "--config", cluster.config_path)
            wait_until(lambda: count_used_bytes(cluster) < used_bytes * 3 / 4, "some data moved")
            removal.send_signal(signal.SIGINT)
            removal.wait()
            run_and_print(cluster, "lun", "remove", *LUN_IDS, "--cancel", check=True)
        for index in range(80):
            (mount_path / f"later-{index}").write_bytes(os.urandom(MIB))
        cluster.run_command("scrub", "run", "--wait")

        replica_names = cluster.get_names("metadata-")
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        cluster.kill(*replica_names)
        for name in replica_names:
            shutil.rmtree(cluster.directory / name)
        cluster.run_command("backup", "restore", backup_path, "--name", "metadata-0")
        cluster.run_command("backup", "adopt", "--all")
        cluster.start()
        failures = list_unreadable_files(mount_path, contents)
        print(f"{len(failures)} of {len(contents)} unchanged files are damaged: {failures}")
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
