"""Before Linux 6.5, after one restart, `umount --lazy` leaves the dead mount for as long as a job
has a file open. `mount -a` takes it for the volume and exits with 0. When the job ends, the
supervisor detaches it, and jobs write to the local directory.

run_daemons() detaches the covered dead mount only at the daemon's exit. Promises E6 and TK7. The
control does not kill the daemon.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from case_calls import try_call
from case_mount_helper import find_daemon_id, install_helper
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until


def run_case():
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=1, size="64M", paths=2) as cluster, \
            install_helper(cluster) as (mount_point, mount_command):
        *_, options, source, _ = mount_command
        table_path = cluster.directory / "fstab"
        table_path.write_text(f"{source} {mount_point} arenafs {options} 0 0\n")
        subprocess.run(["mount", "--all", "--fstab", table_path], check=True)
        if not IS_CONTROL:
            os.kill(find_daemon_id(mount_point), signal.SIGKILL)
            wait_until(lambda: Path(f"{mount_point}.log").read_text().count("] mounted ") == 2,
                       "the mount returned")
        with open(mount_point / "job.log", "w"):
            subprocess.run(["umount", "--lazy", mount_point], check=True)
            exit_code = subprocess.run(["mount", "--all", "--fstab", table_path]).returncode
        time.sleep(3)
        outcome = try_call((mount_point / "frame").write_text, "pixels")
        is_visible = (cluster.get_mount_path(0) / "frame").exists()
        print(f"mount -a: {exit_code}, write: {outcome}, visible on another node: {is_visible}")
        assert_correct(exit_code != 0 or is_visible or outcome != "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
