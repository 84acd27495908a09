"""After a restore, no pass discards the lost files from sparse LUN files."""

import time

from case_faults import restore_backup
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def get_allocated_mib(cluster):
    return sum(path.stat().st_blocks for path in cluster.get_lun_paths()) * 512 >> 20


def run_case():
    with start_cluster(mounts=1, size="512M") as cluster:
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)
        path = cluster.get_mount_path(0) / "frame"
        path.write_bytes(b"x" * (200 << 20))
        if IS_CONTROL:
            path.unlink()
            time.sleep(1)
            cluster.run_command("fence", "mount-0")
        else:
            restore_backup(cluster, backup_path)
        time.sleep(2)
        for _ in range(3):
            cluster.run_command("scrub", "run", "--wait")
        run_and_print(cluster, "fsck")
        print(f"allocated={get_allocated_mib(cluster)} MiB in an empty volume")
        assert_correct(get_allocated_mib(cluster) <= 64)


if __name__ == "__main__":
    run_and_exit(run_case)
