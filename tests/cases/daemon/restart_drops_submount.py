"""A restart drops a file system that is mounted inside the volume, and jobs then use the volume's
directory below it (P1, TK7).

In the second round, the mount has vanished just before, as when the crash fails a lookup of its
mount point. The control does not kill the daemon.
"""

import os
import signal
import subprocess
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from takeovers import is_served, list_child_ids, start_daemon, stop_first_mount


def is_write_misplaced(is_detached: bool) -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        stop_first_mount(cluster)
        supervisor = start_daemon(cluster, "--restart")
        path = cluster.get_mount_path(0) / "scratch"
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)
        if not IS_CONTROL:
            if is_detached:
                # The supervisor samples the mounts once per second.
                time.sleep(3)
                subprocess.run(["umount", path], check=True)
            start_count = cluster.read_log("mount-0").count("] mounted ")
            os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
            wait_until(lambda: "mount both again" in cluster.read_log("mount-0")
                       or (cluster.read_log("mount-0").count("] mounted ") > start_count
                           and is_served(path.parent)), "the restart has been refused or made")
        outcome = try_call((path / "frame").write_text, "pixels")
        is_in_volume = (cluster.get_mount_path(1) / "scratch/frame").exists()
        print(f"write: {outcome}, in the volume: {is_in_volume}")
        subprocess.run(["umount", "--lazy", "--quiet", path.parent])
        supervisor.wait(20)
        return is_in_volume


def run_case() -> None:
    assert_correct(not is_write_misplaced(is_detached=False)
                   and not is_write_misplaced(is_detached=True))


if __name__ == "__main__":
    run_and_exit(run_case)
