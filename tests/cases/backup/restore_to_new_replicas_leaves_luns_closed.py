"""After the documented restore onto new replica machines, `adopt` succeeds and no LUN opens."""

import os

from administration import choose_address, edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="128M") as cluster:
        (cluster.get_mount_path(0) / "frame").write_bytes(os.urandom(1 << 20))
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)

        # Steps 1 to 6 of docs/backup.md. The block servers stay running, as step 1 says.
        names = cluster.get_names("metadata-")
        cluster.kill(*names)
        new_addresses = [choose_address(cluster, 10 + index) for index in range(3)]
        with edit_config(cluster) as config:
            for server, address in zip(config["metadata_servers"], new_addresses):
                server["directory"] += "-new"
                if not IS_CONTROL:
                    server["address"] = address
        run_and_print(cluster, "backup", "restore", backup_path, "--name", names[0], check=True)
        for name in names:
            cluster.start_process(name)
        cluster.get_leader()
        adoption = run_and_print(cluster, "backup", "adopt", "--all", check=False)
        health = run_and_print(cluster, "wait-healthy", "--timeout", "30s", check=False)
        assert_correct(adoption.returncode != 0 or health.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
