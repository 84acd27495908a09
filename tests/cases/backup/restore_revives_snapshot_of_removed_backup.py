"""A restore from a rotation of `backup create --snapshot --keep N` brings back the snapshot of the
backup that the same command removed. No later `--keep` deletes it, its files give EIO, and every
scrub pass and `fsck` fails.

The command writes the backup before it deletes the expired snapshot, so every backup of a full
rotation contains a snapshot whose blocks are freed at once. release_snapshots() deletes only the
snapshots of the files that it has just removed. Promise A12.
"""

import shutil

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G15"


def run_case():
    with start_cluster(mounts=1, size="128M", paths=2) as cluster:
        backup_directory = cluster.directory / "backups"
        backup_directory.mkdir()

        def create_backup():
            return cluster.run_json_command("backup", "create", backup_directory, "--snapshot",
                                            "--keep", 2 if IS_CONTROL else 1)["path"]

        (cluster.get_mount_path(0) / "frame").write_bytes(b"f" * MIB)
        create_backup()
        (cluster.get_mount_path(0) / "frame").unlink()
        backup_path = create_backup()
        # A remount returns the grants, so that the pass can discard the free space.
        cluster.restart_mounts([0])
        for _ in range(2):
            cluster.run_command("scrub", "run", "--wait")

        replica_names = cluster.get_names("metadata-")
        cluster.kill(*replica_names)
        for name in replica_names:
            shutil.rmtree(cluster.directory / name)
        cluster.run_command("backup", "restore", backup_path, "--name", "metadata-0")
        cluster.run_command("backup", "adopt", "--all")
        cluster.start()
        for _ in range(2):
            create_backup()
        names = {row["name"] for row in cluster.run_json_command("snapshot", "list")["snapshots"]}
        orphan_names = names - {path.name for path in backup_directory.iterdir()}
        print(f"snapshots without a backup file: {orphan_names}")
        run_and_print(cluster, "scrub", "run", "--wait")
        run_and_print(cluster, "fsck")
        assert_correct(not orphan_names)


if __name__ == "__main__":
    run_and_exit(run_case)
