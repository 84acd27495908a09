"""If the leader dies while the array's writes stall, none is elected, and reads give EIO (N299).
The control kills a follower.
"""

import os
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N299"


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.set_timers(operation_timeout="7s")
        cluster.enable_disk_stalls("block-0", "block-1")
        path = cluster.get_mount_path(0) / "frame"
        path.write_bytes(b"data")
        cluster.run_command("wait-healthy")
        leader = cluster.get_leader()
        follower = next(name for name in cluster.get_names("metadata-") if name != leader)
        with (open(path, "rb", buffering=0) as file,
              cluster.stall_disks("block-0", "block-1", is_call_required=False)):
            cluster.kill(follower if IS_CONTROL else leader)
            # Exceeds membership_lease.
            time.sleep(8)
            outcome = try_call(os.pread, file.fileno(), 1, 0)
    print(f"pread: {outcome}")
    assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
