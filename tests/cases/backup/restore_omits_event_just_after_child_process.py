"""A file that is open for writing is restored without a failed_close event if the backup directly
follows the close of a duplicate of its descriptor.
"""

import os

from case_faults import restore_backup
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    """--control lists the file with an fsync first."""
    with start_cluster(mounts=1, size="64M") as cluster:
        backup_path = cluster.directory / "metadata.backup"
        with open(cluster.get_mount_path(0) / "frame", "wb", buffering=0) as file:
            file.write(b"pixels")
            if IS_CONTROL:
                os.fsync(file.fileno())
            # The child process of this command closes a duplicate.
            cluster.run_command("backup", "create", backup_path)
        restore_backup(cluster, backup_path)
        assert_correct(any(event["kind"] == "failed_close" for event in cluster.get_events()))


if __name__ == "__main__":
    run_and_exit(run_case)
