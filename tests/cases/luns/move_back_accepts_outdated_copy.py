"""`lun move` back to an earlier block server accepts that server's outdated copy of the LUNs,
and closed files give EIO (P1). The control serves the same copy under a third name.
"""

import os
import signal
import subprocess

from administration import choose_address, edit_config
from case_calls import list_unreadable_files
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster


def move_luns(cluster, old_name, server):
    """Stops `old_name`, starts `server` and returns whether `lun move` succeeds."""
    cluster.kill(old_name, signal_number=signal.SIGTERM)
    with edit_config(cluster) as config:
        config["block_servers"] = [server]
    cluster.start_process(server["name"])
    lun_ids = [lun["id"] for lun in server["luns"]]
    return run_and_print(cluster, "lun", "move", *lun_ids, "--timeout", "15s").returncode == 0


def run_case():
    with start_cluster(mounts=2, block_servers=1, size="64M") as cluster:
        writer, reader = cluster.get_mount_paths()
        first_server = cluster.load_config()["block_servers"][0]
        # A migration copies the LUNs to other storage, which block-1 serves.
        cluster.pause("block-0")
        for path in cluster.get_lun_paths():
            subprocess.run(["cp", "--sparse=always", path, f"{path}.new"], check=True)
        cluster.resume("block-0")
        second_server = {
            "name": "block-1", "address": choose_address(cluster, 2),
            "luns": [lun | {"path": lun["path"] + ".new"} for lun in first_server["luns"]]}
        assert move_luns(cluster, "block-0", second_server)
        contents = {f"frame-{index}": os.urandom(MIB) for index in range(8)}
        for name, data in contents.items():
            (writer / name).write_bytes(data)

        # The administrator returns to the earlier configuration file.
        if IS_CONTROL:
            first_server["name"] = "block-2"
        if not move_luns(cluster, "block-1", first_server):
            return
        failures = list_unreadable_files(reader, contents)
        print(f"{len(failures)} of {len(contents)} closed files are unreadable")
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
