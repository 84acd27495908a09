"""With `--restart`, an unmount does not end the restarts while the new daemon waits for the store.
That daemon mounts the volume later, on top of what the administrator has mounted since (TK6).
"""

import os
import signal
import subprocess
import time

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from takeovers import list_child_ids

OPEN_BUG = "G4"


def list_mount_types(path):
    return subprocess.run(["findmnt", "--nocanonicalize", "--noheadings", "--output", "FSTYPE",
                           "--mountpoint", path], stdout=subprocess.PIPE, text=True).stdout.split()


# --control does not kill the daemon.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        path = cluster.get_mount_path(0)
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        supervisor = cluster.start_child(ARENAFS, "mount", "--restart", "--exclusive", "--name",
                                         "mount-0", "--config", cluster.config_path, path)
        wait_until(lambda: list_mount_types(path), "the volume is mounted")
        cluster.wait_until_writable(0)
        with cluster.pause_processes(*cluster.get_names("metadata")):
            if not IS_CONTROL:
                first_ids = list_child_ids(supervisor.pid)
                os.kill(first_ids[0], signal.SIGKILL)
                wait_until(lambda: list_child_ids(supervisor.pid) not in ([], first_ids),
                           "the next daemon has started")
                time.sleep(1)
            subprocess.run(["umount", "--lazy", "--no-canonicalize", path], check=True)
            subprocess.run(["mount", "-t", "tmpfs", "fallback", path], check=True)
        try:
            wait_until(lambda: supervisor.poll() is not None or len(list_mount_types(path)) > 1,
                       "the supervisor has exited or mounted again")
            print(f"mount_types={list_mount_types(path)} exit_code={supervisor.poll()}")
            assert_correct(list_mount_types(path) == ["tmpfs"])
        finally:
            supervisor.terminate()
            supervisor.wait(150)
            subprocess.run(["umount", "--lazy", path])


if __name__ == "__main__":
    run_and_exit(run_case)
