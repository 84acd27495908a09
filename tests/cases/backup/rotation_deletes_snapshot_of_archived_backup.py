"""`backup create --keep` deletes the snapshot of a backup that an operator has moved to another
directory in order to keep it. A restore of that backup then gives EIO (A12).

The header of the next backup lists the snapshot, and find_expired_backups() takes every listed name
without a file for one that a restore has brought back.
"""

import os
import signal

from case_calls import list_unreadable_files
from case_faults import restore_backup
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


def create_backup(cluster, directory):
    cluster.run_command("backup", "create", directory, "--keep", 2, "--snapshot")


# --control moves the file before the next backup has listed its snapshot.
def run_case():
    with start_cluster(mounts=1, size="256M", arena_size="4M", paths=2) as cluster:
        cluster.disable_trash()
        mount_path, directory = cluster.get_mount_path(0), cluster.directory / "backups"
        directory.mkdir()
        (cluster.directory / "archive").mkdir()
        contents = {f"frame-{index}": os.urandom(MIB) for index in range(20)}
        for name, data in contents.items():
            (mount_path / name).write_bytes(data)
        create_backup(cluster, directory)
        path, = directory.iterdir()
        for name in contents:
            (mount_path / name).unlink()
        if not IS_CONTROL:
            create_backup(cluster, directory)
        path = path.rename(cluster.directory / "archive" / path.name)
        for _ in range(2):
            create_backup(cluster, directory)
        print(f"the snapshot remains: {(mount_path / '.snapshots' / path.name).exists()}")
        for index in range(200):
            (mount_path / f"later-{index}").write_bytes(os.urandom(MIB))

        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        restore_backup(cluster, path)
        failures = list_unreadable_files(mount_path, contents)
        print(f"{len(failures)} of {len(contents)} files are damaged")
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
