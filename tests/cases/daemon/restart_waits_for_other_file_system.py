"""A job is in a chroot on another file system, with a read-only copy of the mount inside it. The
restart after a crash of the daemon opens the path of that copy, and so waits for as long as the
other file system does not respond (D11).

The control does not pause the daemon of the other file system.
"""

import os
import signal
import subprocess
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from takeovers import list_child_ids, start_daemon, stop_first_mount

OPEN_BUG = "G4"
JOB_COMMAND = 'mount --bind -o ro "$1" "$2/volume" && exec /usr/bin/python3 -c "$3" "$2"'
CHROOT_SOURCE = """
import os, sys
os.chroot(sys.argv[1])
print("ready", flush=True)
sys.stdin.read()
"""


def is_waiting_for_fuse(process_id: int) -> bool:
    return "request_wait" in subprocess.run(
        ["ps", "-L", "-o", "wchan:32=", str(process_id)], stdout=subprocess.PIPE, text=True).stdout


def run_case() -> None:
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    with start_cluster(mounts=3, size="64M") as cluster:
        stop_first_mount(cluster)
        supervisor = start_daemon(cluster, "--restart")
        image = cluster.get_mount_path(2) / "image"
        (image / "volume").mkdir(parents=True)
        job = cluster.start_child("unshare", "--mount", "bash", "-c", JOB_COMMAND, "bash",
                                  cluster.get_mount_path(0), image, CHROOT_SOURCE,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert job.stdout and job.stdout.readline() == "ready\n"
        if not IS_CONTROL:
            cluster.pause("mount-2")
            # The kernel's cached entries expire.
            time.sleep(2)
        start_count = cluster.read_log("mount-0").count("] mounted ")
        os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)

        def has_restarted() -> bool:
            return cluster.read_log("mount-0").count("] mounted ") > start_count

        wait_until(lambda: has_restarted() or not IS_CONTROL
                   and any(map(is_waiting_for_fuse, list_child_ids(supervisor.pid))),
                   "the restart has completed or waits")
        is_restarted = has_restarted()
        cluster.resume("mount-2")
        wait_until(has_restarted, "the mount has restarted")
        supervisor.terminate()
        supervisor.wait()
        assert_correct(is_restarted)


if __name__ == "__main__":
    run_and_exit(run_case)
