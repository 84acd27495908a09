"""While `lun remove` drains the LUNs of one block server, a crash of the other server purges
entries of the trash that have 24 hours left, although the array is almost empty.

The mount excludes only the LUNs of the dead server, so excludes_all_luns() is false, and the leader
records a shortage. After 1 s, find_obstructing_entry() takes the arenas of the draining LUNs for
room, and a LUN whose free arenas have never been granted for full. Promises TR1, TR7 and LR2.
"""

import os
import time

from case_lun_removal import start_slow_removal
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster
from harness import wait_until

OPEN_BUG = "G10"
FILE_COUNT = 200


# --control removes no LUN.
def run_case():
    with start_cluster(mounts=1, size="2G", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        mount_path = cluster.get_mount_path(0)
        for index in range(8):
            (mount_path / f"plate-{index}").write_bytes(os.urandom(MIB))
        if not IS_CONTROL:
            start_slow_removal(cluster)
            time.sleep(2)
        for index in range(FILE_COUNT):
            (mount_path / f"scene-{index}").write_bytes(os.urandom(16 * KIB))
            (mount_path / f"scene-{index}").unlink()
        wait_until(lambda: cluster.get_status()["trash_bytes"] >= FILE_COUNT * 16 * KIB,
                   "the trash has kept every file")

        start_time = time.monotonic()
        cluster.kill("block-1")
        (mount_path / "frame").write_bytes(os.urandom(MIB))
        status = cluster.get_status()
        print(f"the write took {time.monotonic() - start_time:.1f} s;", *(
            f"{key}={status[key]}" for key in ("trash_entry_count", "free_bytes")))
        cluster.start()
        cluster.run_command("trash", "restore", "/", check=False)
        restored_count = len(list(mount_path.glob("scene-*")))
        print(f"restored {restored_count} of {FILE_COUNT} files")
        assert_correct(restored_count == FILE_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
