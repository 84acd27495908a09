"""A takeover hangs a mount whose root is also bind-mounted inside the volume, as for a chroot that
is stored there. Every call on the mount then blocks.

TakeoverServer::run_takeover() calls find_mount() on the event loop. That calls statx() on each
mount point of the device, and the path of the bind mount needs a request to this daemon. Promises
TK1 and TK3. The control has the bind mount outside the volume.
"""

import contextlib
import os
import signal
import subprocess
import time

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster

TIMEOUT_SECONDS = 15


def wait_for_exit_code(process):
    with contextlib.suppress(subprocess.TimeoutExpired):
        return process.wait(TIMEOUT_SECONDS)


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        path = cluster.get_mount_path(0)
        (path / "frame").write_text("pixels")
        bind_path = (cluster.directory if IS_CONTROL else path) / "chroots/rocky8/studio"
        bind_path.mkdir(parents=True)
        subprocess.run(["mount", "--bind", path, bind_path], check=True)
        daemon_id = cluster.get_pid("mount-0")
        time.sleep(3)
        exit_code = wait_for_exit_code(subprocess.Popen([ARENAFS, "mount", "--takeover", path]))
        read_code = wait_for_exit_code(subprocess.Popen(["cat", path / "frame"]))
        print(f"exit codes (None for a hang): takeover {exit_code}, cat {read_code}")
        if read_code is None:
            print(open(f"/proc/{daemon_id}/stack").read())
            os.kill(daemon_id, signal.SIGKILL)
        subprocess.run(["umount", "--lazy", "--no-canonicalize",
                        bind_path if read_code == 0 or IS_CONTROL else path])
        assert_correct(exit_code == 0 and read_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
