"""On an idle cluster, wait-healthy accepts a follower whose disk has stalled, so the restart of the
other follower blocks mutations. In the control, a mutation precedes wait-healthy.
"""

import os
import signal
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.set_timers(operation_timeout="10s")
        names = cluster.get_names("metadata-")
        cluster.enable_disk_stalls(*names)
        time.sleep(8)
        stalled, healthy = sorted(set(names) - {cluster.get_leader()})
        mount = cluster.get_mount_path(0)
        with cluster.stall_disks(stalled):
            if IS_CONTROL:
                os.utime(mount)
            time.sleep(10)
            exit_code = cluster.run_command(
                "wait-healthy", "--timeout", "2s", check=False).returncode
            if exit_code == 0:
                cluster.kill(healthy, signal_number=signal.SIGTERM)
            result = try_call(os.mkdir, mount / "shot")
        print(f"wait-healthy: exit code {exit_code}; mkdir: {result}")
        assert_correct(result == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
