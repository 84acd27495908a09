"""After a restore, the mount that had removed a process's working directory lists the restored
directory as empty (P2).
"""

import os
import shutil
import time

import harness
from case_faults import restore_backup
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        first_mount, second_mount = cluster.get_mount_paths()
        (first_mount / "shot").mkdir()
        (first_mount / "shot/frame").write_bytes(b"data")
        cluster.run_command("scrub", "pause")
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)

        # An idle shell has its working directory in the shot when that is deleted.
        cluster.start_child("sleep", 300, cwd="/" if IS_CONTROL else first_mount / "shot")
        shutil.rmtree(first_mount / "shot")

        restore_backup(cluster, backup_path)
        for mount in (first_mount, second_mount):
            harness.wait_until(
                lambda: os.path.isdir(mount / "shot"), f"{mount} rejoined", timeout=40
            )
        time.sleep(10)

        # This process uses absolute paths, and has never had the directory open.
        listings = []
        for index, mount in enumerate((first_mount, second_mount)):
            listings.append(os.listdir(mount / "shot"))
            print(
                f"mount-{index}: listing of shot={listings[-1]}, "
                f"shot/frame exists={os.path.exists(mount / 'shot/frame')}"
            )
        assert_correct(listings == [["frame"], ["frame"]])


if __name__ == "__main__":
    run_and_exit(run_case)
