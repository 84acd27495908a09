"""After a restore, a write of the lost store epoch overwrites files that were closed later.

A LUN was moved to its standby, and only that new owner has been restarted since. Its disk holds
writes when the store is lost. `backup adopt` asks the standbys first. The former owner still counts
its path as preferred, so adopt_reserved_epoch() in src/block_server/ownership/store_follower.cc
raises its seen index in memory, and it registers and opens the LUN although the command fails. The
owner has not drained, and the restored store quarantines nothing. Promises P1, P3, R7 and A6.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time

from administration import edit_config
from case_calls import try_call
from case_setup import (IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)

MOVED_LUN_ID = 1
FILE_SIZE = 256 * KIB


def move_lun(cluster):
    with edit_config(cluster) as config:
        new_server, old_server = config["block_servers"]
        new_server["luns"].insert(0, old_server["luns"].pop(0))
        new_server["standby_luns"].remove({"id": MOVED_LUN_ID})
        old_server["standby_luns"].append({"id": MOVED_LUN_ID})
    cluster.run_command("lun", "move", MOVED_LUN_ID)


def get_open_lun_ids(cluster):
    return {server["name"]: server["open_lun_ids"]
            for server in cluster.get_status()["block_servers"]}


def write_files(root, max_count):
    """Returns the contents of the files whose close has succeeded."""
    contents = {}
    with contextlib.suppress(OSError):
        for index in range(max_count):
            path, data = root / f"frame-{index}", os.urandom(FILE_SIZE)
            path.write_bytes(data)
            contents[path.name] = data
    return contents


def run_case():
    with start_cluster(mounts=3, size="64M", paths=2) as cluster:
        root, other_root, reader_root = cluster.get_mount_paths()
        move_lun(cluster)
        if IS_CONTROL:
            cluster.kill("block-1", signal_number=signal.SIGTERM)
            cluster.start()
        cluster.enable_disk_stalls("block-0")
        own_lun_ids = [lun["id"] for lun in cluster.load_config()["block_servers"][0]["luns"]]
        cluster.run_command("lun", "move", *own_lun_ids)
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)

        names = cluster.get_names("metadata-")
        with cluster.stall_disks("block-0", min_byte_count=128 * KIB):
            for index in range(24):
                cluster.start_child("dd", "if=/dev/urandom", f"of={root}/lost-{index}",
                                    f"bs={MIB}", "count=1", stderr=subprocess.DEVNULL)
            cluster.wait_for_stalled_call("block-0")
            time.sleep(0.5)
            cluster.kill(*names, "mount-0")
            for name in names:
                shutil.rmtree(cluster.directory / name)
            cluster.run_command("backup", "restore", backup_path, "--name", names[0])
            for name in names:
                cluster.start_process(name)
            cluster.get_leader()
            run_and_print(cluster, "backup", "adopt", "--all")
            time.sleep(3)
            open_lun_ids = get_open_lun_ids(cluster)
            print(f"open LUNs while block-0 has not drained: {open_lun_ids}")
            contents = {}
            if any(open_lun_ids.values()):
                cluster.wait_until_writable(1)
                contents = write_files(other_root, 24)
                cluster.wait_until_writable(2)
                assert all((reader_root / name).read_bytes() == contents[name] for name in contents)
        time.sleep(2)
        if not contents:
            cluster.run_command("backup", "adopt", "--all")
            cluster.wait_until_writable(1)
            contents = write_files(other_root, 24)
        cluster.start_process("mount-0")
        while not os.path.ismount(root):
            time.sleep(0.1)
        outcomes = {name: try_call((root / name).read_bytes) for name in contents}
        failures = {name: outcome for name, outcome in outcomes.items() if outcome != "ok"}
        print(f"{len(contents)} files were closed. Failed reads: {failures}")
        run_and_print(cluster, "scrub", "findings")
        assert_correct(not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
