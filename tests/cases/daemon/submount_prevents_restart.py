"""With a tmpfs inside the volume, a crashed daemon is not restarted, and calls give ENOTCONN (TK7).

The control mounts no tmpfs.
"""

import os
import signal
import subprocess

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from takeovers import is_served, list_child_ids, start_daemon, stop_first_mount

OPEN_BUG = "G4"


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        stop_first_mount(cluster)
        supervisor = start_daemon(cluster, "--restart")
        mount = cluster.get_mount_path(0)
        (mount / "scratch").mkdir()
        if not IS_CONTROL:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount / "scratch"], check=True)
        (mount / "scratch/frame").write_text("pixels")
        start_count = cluster.read_log("mount-0").count("] mounted ")
        os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
        wait_until(lambda: "mount both again" in cluster.read_log("mount-0")
                   or (cluster.read_log("mount-0").count("] mounted ") > start_count
                       and is_served(mount)), "the restart has been refused or made")
        outcome = try_call((mount / "scratch/frame").read_text)
        print(f"{outcome=}")
        subprocess.run(["umount", "--lazy", "--quiet", mount])
        supervisor.wait(20)
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
