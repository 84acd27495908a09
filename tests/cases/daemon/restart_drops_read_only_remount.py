"""`mount -o remount,ro` succeeds on a mount that is not in fstab, although the manual says that a
remount is refused. After a crash of the daemon, the supervisor mounts the volume writable again.

mount(8) does not run mount.arenafs for the type fuseblk.arenafs, and run_daemons() in
src/fuse/takeover/supervisor.cc repeats the first arguments. Promises E6, E7 and TK6.
"""

import os
import signal
import subprocess
from pathlib import Path

from case_calls import try_call
from case_mount_helper import find_daemon_id, install_helper
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until


def run_case():
    with start_cluster(mounts=0, size="64M", paths=2) as cluster, \
            install_helper(cluster) as (mount_point, mount_command):
        subprocess.run(mount_command + (["-o", "ro"] if IS_CONTROL else []), check=True)
        if subprocess.run(["mount", "-o", "remount,ro", mount_point]).returncode != 0:
            return
        assert try_call(os.mkdir, mount_point / "before") != "ok"
        os.kill(find_daemon_id(mount_point), signal.SIGKILL)
        wait_until(lambda: Path(f"{mount_point}.log").read_text().count("] mounted ") == 2,
                   "the mount returned")
        outcome = try_call(os.mkdir, mount_point / "after")
        print(f"mkdir after the restart: {outcome}, expected EROFS")
        assert_correct(outcome != "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
