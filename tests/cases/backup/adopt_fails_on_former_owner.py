"""After a `lun move` to a standby, and a restart of only that new server, `backup adopt --all`
fails twice with "LUN 1 could not store log_index", which names no remedy. Every later LUN stays
closed, and that one opens on the old server, against the file.

The old server still counts its path as preferred, so adopt_reserved_epoch() in
src/block_server/ownership/store_follower.cc tries to write a LUN that it does not own. Promises A6
and A10.
"""

import shutil
import signal

from administration import edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        (cluster.get_mount_path(0) / "frame").write_text("rendered")
        if not IS_CONTROL:
            with edit_config(cluster) as config:
                new_server, old_server = config["block_servers"]
                lun = old_server["luns"].pop(0)
                new_server["luns"].append(lun)
                new_server["standby_luns"].remove({"id": lun["id"]})
                old_server["standby_luns"].append({"id": lun["id"]})
            run_and_print(cluster, "lun", "move", lun["id"], check=True)
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        cluster.start()
        cluster.run_command("wait-healthy")
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)

        names = cluster.get_names("metadata-")
        cluster.kill(*names)
        for name in names:
            shutil.rmtree(cluster.directory / name)
        run_and_print(cluster, "backup", "restore", backup_path, "--name", names[0], check=True)
        for name in names:
            cluster.start_process(name)
        cluster.get_leader()
        for _ in range(2):
            adoption = run_and_print(cluster, "backup", "adopt", "--all")
        print("open LUNs:", {server["name"]: server["open_lun_ids"]
                             for server in cluster.get_status()["block_servers"]})
        assert_correct(adoption.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
