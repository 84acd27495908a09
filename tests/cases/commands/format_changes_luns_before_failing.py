"""`format` rewrites every LUN and then fails on a replica directory that it cannot write; the retry
needs --force.
"""

import shutil
import subprocess

from administration import edit_config
from case_faults import enter_mount_namespace
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    enter_mount_namespace()
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.stop()
        # A new installation, in which the replicas' disk is mounted read-only.
        for name in ["luns", "metadata-0", "metadata-1", "metadata-2"]:
            shutil.rmtree(cluster.directory / name)
        disk_path = cluster.directory / "replica-disk"
        disk_path.mkdir()
        with edit_config(cluster) as config:
            for server in config["metadata_servers"]:
                server["directory"] = f"replica-disk/{server['name']}"
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "rw" if IS_CONTROL else "ro", "none", disk_path],
            check=True,
        )
        try:
            if run_and_print(cluster, "format").returncode == 0:
                return
            changed_count = sum(path.exists() for path in cluster.get_lun_paths())
            print(f"the failed command formatted {changed_count} LUNs")
            subprocess.run(["mount", "-o", "remount,rw", disk_path], check=True)
            run_and_print(cluster, "format")
            assert_correct(changed_count == 0)
        finally:
            subprocess.run(["umount", disk_path])


if __name__ == "__main__":
    run_and_exit(run_case)
