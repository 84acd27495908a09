"""With one block server down, two rolled-back replicas and an empty one elect a leader that lacks
seconds of closed files (P1).
"""

import os
import shutil
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from fault_cluster import KIB
from harness import wait_until


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        mount_path, names = cluster.get_mount_path(0), cluster.get_names("metadata-")
        time.sleep(1.5)
        for name in names[:2]:
            shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.copy")
        contents = {f"frame-{index}": os.urandom(KIB) for index in range(5)}
        for name, data in contents.items():
            (mount_path / name).write_bytes(data)
        time.sleep(3)

        # A power loss. block-0 stores the current watermark and restarts; block-1 stays down.
        cluster.kill(*names, "mount-0", "block-0", "block-1")
        for name in names:
            shutil.rmtree(cluster.directory / name)
        for name in names[:2]:
            (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
        for name in ["block-0", *(["block-1"] if IS_CONTROL else []), *names]:
            cluster.start_process(name)
        time.sleep(8)
        status = cluster.get_status()
        if status["leader"] is None:
            print("the group waits:", status["metadata_servers"][0]["problem"])
            return
        cluster.start_process("block-1")
        cluster.start_process("mount-0")
        wait_until(lambda: os.path.ismount(mount_path), "mount-0 was mounted", 30)
        lost_names = sorted(set(contents) - set(os.listdir(mount_path)))
        print(f"{status['leader']} leads; lost files: {lost_names}")
        print("block-0:", cluster.get_server("block-0")["state"])
        # The LUNs stay closed only until the new log is as long as the lost one.
        for index in range(30):
            (mount_path / f"directory-{index}").mkdir()
        run_and_print(cluster, "wait-healthy", "--timeout", "15s")
        assert_correct(not lost_names)


if __name__ == "__main__":
    run_and_exit(run_case)
