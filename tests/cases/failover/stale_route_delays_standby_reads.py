"""A mount that has loaded the routes while a standby was absent never learns of its return (FO1).

When the owner is then paused, a read waits for the mount's lease period instead of 500 ms.
"""

import os
import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from harness import wait_until

OPEN_BUG = "G22"


def run_case():
    """--control restarts the reading mount after the standby's return."""
    with start_cluster(mounts=2, size="1G", paths=2) as cluster:
        cluster.set_timers(failback_delay="1s")
        contents = {f"frame-{index}": os.urandom(MIB) for index in range(16)}
        for name, data in contents.items():
            (cluster.get_mount_path(0) / name).write_bytes(data)

        def read_frames(names):
            durations = []
            for name in names:
                start_time = time.monotonic()
                assert_correct((cluster.get_mount_path(1) / name).read_bytes() == contents[name])
                durations.append(round(time.monotonic() - start_time, 1))
            return durations

        cluster.kill("block-0")
        wait_until(lambda: "".join(map(cluster.read_log, cluster.get_names("metadata-"))).count(
            "removed_standby") >= 8, "the store forgot the paths of block-0")
        time.sleep(1)
        read_frames(list(contents)[:1])
        cluster.start()
        wait_until(lambda: len({lun["server"] for lun in cluster.get_status()["luns"]}) == 2,
                   "block-0 took its LUNs back")
        cluster.run_command("wait-healthy")
        assert cluster.get_status()["lun_ids_without_standby"] == []
        if IS_CONTROL:
            cluster.restart_mounts([1])
        read_frames(list(contents)[1:8])

        with cluster.pause_processes("block-1"):
            durations = read_frames(list(contents)[8:])
        print(f"durations={durations}")
        assert_correct(max(durations) < 2)


if __name__ == "__main__":
    run_and_exit(run_case)
