"""`format` without --force accepts a device whose data lies between its samples, and the volume
then overwrites it.
"""

import os

from administration import edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from fault_cluster import MIB


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        disk_path = cluster.directory / "disk"
        # A file system that starts 3 MiB into a device without a partition table.
        data, offset = os.urandom(2 * MIB), 0 if IS_CONTROL else 3 * MIB
        with open(disk_path, "wb") as disk:
            disk.truncate(1024 * MIB)
            os.pwrite(disk.fileno(), data, offset)
        with edit_config(cluster) as config:
            config["block_servers"][0]["luns"].append({"id": 20, "path": "disk"})
        if run_and_print(cluster, "format", "--lun", 20).returncode == 0:
            cluster.run_command("lun", "add", 20)
            (cluster.get_mount_path(0) / "frame").write_bytes(bytes(100 * MIB))
        with open(disk_path, "rb") as disk:
            is_intact = os.pread(disk.fileno(), len(data), offset) == data
        print(f"the previous data is intact: {is_intact}")
        assert_correct(is_intact)


if __name__ == "__main__":
    run_and_exit(run_case)
