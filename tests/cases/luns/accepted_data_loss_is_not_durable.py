"""SIGKILL of the block server just after `lun move --accept-data-loss` closes the LUN again.

--control waits 2 s before the signal.
"""

import os
import shutil
import time

from case_calls import write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until


def run_case() -> None:
    with start_cluster(size="64M", block_servers=1, mounts=1) as cluster:
        lun_paths = cluster.get_lun_paths()
        for path in lun_paths:
            shutil.copyfile(path, path.with_suffix(".copy"))
        for index in range(16):
            write_file(cluster.get_mount_path(0) / f"frame-{index}", os.urandom(MIB))
        cluster.kill("block-0")
        for path in lun_paths:
            path.with_suffix(".copy").rename(path)
        cluster.start_process("block-0")
        wait_until(lambda: "outdated copy" in cluster.read_log("block-0"), "a copy was refused")
        run_and_print(cluster, "lun", "move", *range(len(lun_paths)), "--accept-data-loss",
                      check=True)
        time.sleep(2 * IS_CONTROL)
        cluster.kill("block-0")
        cluster.start_process("block-0")
        assert_correct(run_and_print(cluster, "wait-healthy", "--timeout", "10s").returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
