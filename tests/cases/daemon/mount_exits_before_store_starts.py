"""A node that boots over 30 s before the store stays unmounted (G21, R19)."""

import subprocess
import time

from case_mount_helper import install_helper
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until

OUTAGE_SECONDS = 1 if IS_CONTROL else 35


def run_case():
    with start_cluster(mounts=0, size="64M", paths=2) as cluster, \
            install_helper(cluster) as (mount_point, mount_command):
        cluster.kill(*cluster.get_names())
        helper = cluster.start_child(*mount_command, stderr=subprocess.PIPE)
        time.sleep(OUTAGE_SECONDS)
        cluster.start()
        wait_until(lambda: helper.poll() is not None, "mount(8) exited")
        print(error_output := helper.stderr.read())
        assert_correct(helper.returncode == 0 and mount_point.is_mount())
        assert_correct(IS_CONTROL or "waiting for the metadata servers" in error_output)
        (mount_point / "frame").write_text("pixels")


if __name__ == "__main__":
    run_and_exit(run_case)
