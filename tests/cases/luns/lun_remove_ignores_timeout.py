"""With the LUN's block server down, `lun remove --timeout 2s` waits for the whole
`operation_timeout`, prints nothing meanwhile, and then names no server (O1, LR5).
"""

import os
import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster
from fault_cluster import OPERATION_TIMEOUT_SECONDS

OPEN_BUG = "G23"


# --control leaves the block server running.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=1) as cluster:
        (cluster.get_mount_path(0) / "frame").write_bytes(os.urandom(MIB))
        lun = max(cluster.run_json_command("lun", "list"), key=lambda lun: lun["used_bytes"])
        if not IS_CONTROL:
            cluster.kill(lun["server"])
        start_time = time.monotonic()
        run_and_print(cluster, "lun", "remove", lun["id"], "--timeout", "2s")
        elapsed_seconds = time.monotonic() - start_time
        print(f"elapsed_seconds={elapsed_seconds:.1f}")
        assert_correct(elapsed_seconds < OPERATION_TIMEOUT_SECONDS / 2)


if __name__ == "__main__":
    run_and_exit(run_case)
