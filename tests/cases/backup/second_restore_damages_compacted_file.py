"""After a restore, the leader's scan compacts a file that is unchanged since the backup. Another
restore of that backup, which is still the latest, then damages the file.
"""

import os
import signal
import time

from case_calls import get_read_outcome
from case_faults import restore_backup
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


def get_location(cluster):
    extent = cluster.run_json_command("info", "/frame")["extents"][0]
    return extent["lun_id"], extent["lun_offset"]


def run_case():
    """--control omits the first restore."""
    with start_cluster(mounts=1, size="128M") as cluster:
        root, backup_path = cluster.get_mount_path(0), cluster.directory / "metadata.backup"
        data = os.urandom(4 * MIB)
        (root / "plate").write_bytes(data)
        with open(root / "plate", "rb") as source, open(root / "frame", "wb") as target:
            assert os.copy_file_range(source.fileno(), target.fileno(), MIB) == MIB
        location = get_location(cluster)
        time.sleep(1)
        cluster.run_command("backup", "create", backup_path)
        if not IS_CONTROL:
            cluster.kill("mount-0", signal_number=signal.SIGTERM)
            restore_backup(cluster, backup_path)
        (root / "plate").unlink()
        deadline = time.monotonic() + 15
        while get_location(cluster) == location and time.monotonic() < deadline:
            time.sleep(0.5)
        print(f"is_moved={get_location(cluster) != location}")
        # A remount returns the grants, so that the pass can discard the free space.
        cluster.restart_mounts([0])
        for _ in range(2):
            cluster.run_command("scrub", "run", "--wait")
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        restore_backup(cluster, backup_path)
        outcome = get_read_outcome(root / "frame", data[:MIB])
        print(f"read of the unchanged file: {outcome}")
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
