"""`backup restore` and `backup adopt` open a copy of a LUN that is older than the backup."""

import os
import shutil
import signal
import subprocess
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until


def run_case() -> None:
    """--control keeps the replicas' directories, and so needs no restore."""
    with start_cluster(mounts=1, block_servers=1, size="256M") as cluster:
        # An open LUN records its served index with the next watermark.
        for index in range(10):
            (cluster.get_mount_path(0) / str(index)).mkdir()
            time.sleep(0.2)
        with cluster.pause_processes("block-0"):
            for lun_path in cluster.get_lun_paths():
                subprocess.run(["cp", "--sparse=always", lun_path, f"{lun_path}.copy"], check=True)
        path, data = cluster.get_mount_path(0) / "frame", os.urandom(500_000)
        path.write_bytes(data)
        lun_id = cluster.run_json_command("info", path)["extents"][0]["lun_id"]
        lun_path = cluster.get_lun_paths()[lun_id]
        backup_path = cluster.directory / "metadata.backup"
        cluster.run_command("backup", "create", backup_path)

        names = cluster.get_names("metadata-")
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        cluster.kill(*names)
        os.replace(f"{lun_path}.copy", lun_path)
        cluster.start_process("block-0")
        if not IS_CONTROL:
            wait_until(lambda: cluster.read_log("block-0").count("block-0 started") == 2,
                       "block-0 restarted")
            for name in names:
                shutil.rmtree(cluster.directory / name)
            run_and_print(cluster, "backup", "restore", backup_path, "--name", names[0])
            run_and_print(cluster, "backup", "adopt", "--all")
        for name in names:
            cluster.start_process(name)
        wait_until(lambda: "outdated copy" in cluster.read_log("block-0")
                   or cluster.read_log("block-0").count(f"LUN {lun_id} is open") == 2,
                   "the LUN was verified")
        is_refused = "outdated copy" in cluster.read_log("block-0")
        run_and_print(cluster, "lun", "move", lun_id, "--accept-data-loss", check=True)
        assert_correct(is_refused)


if __name__ == "__main__":
    run_and_exit(run_case)
