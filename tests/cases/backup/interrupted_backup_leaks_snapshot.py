"""SIGTERM during `backup create --snapshot` leaves a snapshot of the root that no later `--keep`
deletes, so the data of every file that is deleted afterwards stays allocated.

run_create() releases the snapshot only if stream_backup() returns an error. remove_old_backups()
removes the partial file, but does not return its name. Promise A12.
"""

from case_setup import (ARENAFS, IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_cluster)

OPEN_BUG = "G15"


def run_case():
    with start_cluster(mounts=1, size="128M", paths=2) as cluster:
        directory = cluster.directory / "backups"
        directory.mkdir()
        arguments = ("backup", "create", directory, "--snapshot", "--keep", 1)
        for _ in range(0 if IS_CONTROL else 50):
            backup = cluster.start_child(ARENAFS, *arguments, "--config", cluster.config_path)
            while not any(directory.glob("*.partial")) and backup.poll() is None:
                pass
            backup.terminate()
            if backup.wait() != 0 and any(directory.glob("*.partial")):
                break
        else:
            if not IS_CONTROL:
                raise SystemExit(TRIGGER_NOT_REACHED)
        for _ in range(3):
            cluster.run_command(*arguments)
        names = {row["name"] for row in cluster.run_json_command("snapshot", "list")["snapshots"]}
        file_names = {path.name for path in directory.iterdir()}
        print(f"snapshots: {names}, files: {file_names}")
        assert_correct(names <= file_names)


if __name__ == "__main__":
    run_and_exit(run_case)
