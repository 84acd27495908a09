"""While the array's writes stall, a pending mkdir makes paths through its parent give EIO. The
control creates the name in a directory outside the path.
"""

import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        cluster.set_timers(operation_timeout="7s")
        cluster.enable_disk_stalls("block-0", "block-1")
        writer_mount, reader_mount = cluster.get_mount_paths()
        (writer_mount / "other").mkdir()
        (writer_mount / "shot").mkdir()
        (writer_mount / "shot/frame").write_bytes(b"data")
        with cluster.stall_disks("block-0", "block-1"):
            cluster.start_child("mkdir", writer_mount / ("other/new" if IS_CONTROL else "new"))
            time.sleep(2)
            outcome = try_call((reader_mount / "shot/frame").read_bytes)
    print(f"read: {outcome}")
    assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
