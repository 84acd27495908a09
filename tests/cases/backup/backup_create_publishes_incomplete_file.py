"""With two entries that reach one replica, `backup create` exits with 0 for a file that lacks
chunks, and `--keep` deletes the good backup.
"""

import harness
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        for index in range(200):
            (cluster.get_mount_path(0) / f"directory-{index}").mkdir()
        backup_directory = cluster.directory / "backups"
        backup_directory.mkdir()
        cluster.run_command("backup", "create", backup_directory)

        # The file of the backup machine names the host of metadata-0 for metadata-2 too, as a
        # wrong DNS record or a copied entry does. The control names the right host.
        cluster.run_command("transfer-leadership", "metadata-1")
        port = cluster.get_address("metadata-2" if IS_CONTROL else "metadata-0").rpartition(":")[2]
        config_path = cluster.write_config_variant(
            "backup_machine.toml", {cluster.get_address("metadata-2"): f"localhost:{port}"}
        )
        for attempt_index in range(40):
            creation = harness.run_arenafs(
                "backup",
                "create",
                backup_directory,
                "--keep",
                1,
                "--config",
                config_path,
                check=False,
            )
            if creation.returncode != 0:
                continue
            paths = sorted(backup_directory.iterdir())
            verification = harness.run_arenafs("backup", "verify", paths[-1], check=False)
            if verification.returncode != 0:
                print(
                    f"attempt {attempt_index}: create exited with 0, and {len(paths)} file remains"
                )
                print(
                    f"verify exited with {verification.returncode}: {verification.stderr.strip()}"
                )
                raise BugReproduced
        print("every backup that create reported passed verify")


if __name__ == "__main__":
    run_and_exit(run_case)
