"""`wait-healthy` passes while a block server's writes of the watermark hang, or after its writes of
file data have failed. The control leaves the faults out.
"""

import contextlib
import os

from case_calls import try_call, write_file
from case_setup import (IS_CONTROL, MIB, BugReproduced, assert_correct, run_and_exit, run_and_print,
                        start_cluster)
from fault_cluster import RESERVED_AREA_SIZE
from harness import wait_until


def is_healthy(cluster):
    return run_and_print(cluster, "wait-healthy", "--timeout", "1s").returncode == 0


def run_case():
    with start_cluster(mounts=1, size="128M") as cluster:
        cluster.set_timers(operation_timeout="3s")
        cluster.enable_disk_stalls("block-0")
        mount_path = cluster.get_mount_path(0)
        with contextlib.nullcontext() if IS_CONTROL else cluster.stall_disks("block-0"):
            (mount_path / "shot").mkdir()
            try:
                wait_until(lambda: is_healthy(cluster) == IS_CONTROL, "the stall was reported", 15)
            except AssertionError:
                raise BugReproduced
        cluster.run_command("wait-healthy")

        cluster.stop()
        for path in [] if IS_CONTROL else cluster.get_lun_paths():
            os.truncate(path, RESERVED_AREA_SIZE)
        cluster.start()
        outcome = try_call(write_file, mount_path / "frame", bytes(MIB))
        assert (outcome == "ok") == IS_CONTROL, outcome
        assert_correct(is_healthy(cluster) == IS_CONTROL)


if __name__ == "__main__":
    run_and_exit(run_case)
