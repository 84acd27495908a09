"""A LUN was removed before the backup, and is still in the configuration. `backup restore` reports
that it will count as empty, and `backup adopt --all` fails after 30 s (A6, A10).
"""

import shutil

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


# --control omits the removal.
def run_case() -> None:
    with start_cluster(mounts=1, size="128M") as cluster:
        backup_path = cluster.directory / "backup"
        if not IS_CONTROL:
            cluster.run_command("lun", "remove", 1)
        cluster.run_command("backup", "create", backup_path)
        replica_names = cluster.get_names("metadata-")
        cluster.kill(*replica_names)
        for name in replica_names:
            shutil.rmtree(cluster.directory / name)
        restore = run_and_print(cluster, "backup", "restore", backup_path, "--name", "metadata-0",
                                check=True)
        for name in replica_names:
            cluster.start_server(name)
        cluster.get_leader()
        adoption = run_and_print(cluster, "backup", "adopt", "--all")
        assert_correct(adoption.returncode == 0 and "count as empty" not in restore.stdout)
        assert IS_CONTROL or "LUN 1 was removed before the backup" in restore.stdout
        cluster.wait_until_writable(0)


if __name__ == "__main__":
    run_and_exit(run_case)
