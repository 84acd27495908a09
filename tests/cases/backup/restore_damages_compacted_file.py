"""A restore damages a file that nobody changed after the backup, because compaction moved it and a
scrub discarded its blocks.
"""

import os
import shutil
import signal
import time

from case_calls import list_unreadable_files
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import MIB


def get_locations(cluster, name):
    return [
        (extent["lun_id"], extent["lun_offset"])
        for extent in cluster.run_json_command("info", f"/{name}")["extents"]
    ]


def run_case():
    with start_cluster(mounts=1, size="128M") as cluster:
        mount_path, backup_path = cluster.get_mount_path(0), cluster.directory / "metadata.backup"
        # The backup has to fall between the last change and the compaction 0.5 s later.
        for attempt_index in range(10):
            name, data = f"frame-{attempt_index}", os.urandom(4 * MIB)
            (mount_path / name).write_bytes(data)
            old_locations = get_locations(cluster, name)[:1]
            os.truncate(mount_path / name, MIB)
            if IS_CONTROL:
                time.sleep(3)
            cluster.run_command("backup", "create", backup_path)
            if IS_CONTROL or get_locations(cluster, name)[:1] == old_locations:
                break
        # The compaction either moves the file in that time, or leaves it because of the backup.
        deadline = time.monotonic() + 10
        while get_locations(cluster, name)[:1] == old_locations and time.monotonic() < deadline:
            time.sleep(0.2)
        assert not IS_CONTROL or get_locations(cluster, name)[:1] != old_locations, "no compaction"
        # A remount returns the grants, so that the pass can discard the free space.
        cluster.restart_mounts([0])
        for _ in range(2):
            cluster.run_command("scrub", "run", "--wait")

        replica_names = cluster.get_names("metadata-")
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        cluster.kill(*replica_names)
        for replica_name in replica_names:
            shutil.rmtree(cluster.directory / replica_name)
        cluster.run_command("backup", "restore", backup_path, "--name", "metadata-0")
        cluster.run_command("backup", "adopt", "--all")
        cluster.start()
        failures = list_unreadable_files(mount_path, {name: data[:MIB]})
        print(f"unchanged files that the restore damaged: {failures}")
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
