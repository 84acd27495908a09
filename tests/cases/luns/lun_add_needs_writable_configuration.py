"""`lun add` fails if the block server sees its configuration file read-only, as under the shipped
ProtectSystem=full.
"""

import subprocess

from administration import edit_config
from case_faults import enter_mount_namespace
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    enter_mount_namespace()
    with start_cluster(mounts=1, size="64M") as cluster:
        with edit_config(cluster) as config:
            config["block_servers"][0]["luns"].append({"id": 20, "path": "luns/20", "size": "34M"})
        cluster.run_command("format", "--lun", 20)
        subprocess.run(
            [
                "mount",
                "--bind",
                "-o",
                "rw" if IS_CONTROL else "ro",
                cluster.config_path,
                cluster.config_path,
            ],
            check=True,
        )
        try:
            assert_correct(
                run_and_print(cluster, "lun", "add", 20, "--timeout", "15s").returncode == 0
            )
        finally:
            subprocess.run(["umount", cluster.config_path])


if __name__ == "__main__":
    run_and_exit(run_case)
