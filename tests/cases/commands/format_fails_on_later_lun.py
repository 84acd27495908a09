"""`format` changes LUN 0 and then fails on LUN 1, or formats one file as both. The control leaves
the faults out.
"""

import subprocess

from case_setup import IS_CONTROL, assert_correct, create_cluster, run_and_exit, run_and_print

CONFIG = """
volume_id = "test"
arena_size = "8MiB"
[[metadata_servers]]
name = "metadata-0"
address = "127.0.0.1:1"
directory = "metadata-0"
[[block_servers]]
name = "block-0"
address = "127.0.0.1:2"
luns = [{id = 0, path = "lun-0.img", size = "64MiB"},
        {id = 1, path = "disk/lun-1.img", size = "64MiB"}]
"""
FAULT_COMMANDS = ["true"] if IS_CONTROL else [
    "ln -s absent/lun disk/lun-1.img",
    "ln lun-0.img disk/lun-1.img",
    "mount -t tmpfs -o size=1m disk disk",
    "mount -t tmpfs -o size=1m disk disk && touch disk/lun-1.img",
]


def is_format_atomic(fault_command):
    with create_cluster() as cluster:
        cluster.config_path.write_text(CONFIG)
        subprocess.run(f"mkdir disk && touch lun-0.img && {fault_command}", shell=True,
                       cwd=cluster.directory, check=True)
        has_succeeded = run_and_print(cluster, "format", "--force").returncode == 0
        has_changed = (cluster.directory / "lun-0.img").stat().st_size > 0
        subprocess.run(["umount", "--quiet", cluster.directory / "disk"])
        return has_succeeded == has_changed == IS_CONTROL


def run_case():
    assert_correct(all([is_format_atomic(command) for command in FAULT_COMMANDS]))


if __name__ == "__main__":
    run_and_exit(run_case)
