"""After `lun remove`, compaction copies data that a snapshot still holds, so the used space grows
although no file has changed.

A moved extent gets the `commit_index` of the move, so precedes_snapshot() takes it for newer than
the snapshot. Promise S19.
"""

import os
import time

from case_calls import punch_hole
from case_lun_removal import list_lun_ids
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G9"
FILE_COUNT = 24
# Covers several passes of the leader's scan.
OBSERVATION_SECONDS = 25


def count_used_bytes(cluster):
    return sum(lun["used_bytes"] for lun in cluster.run_json_command("lun", "list"))


# --control removes no LUN.
def run_case():
    with start_cluster(mounts=1, size="1G", paths=2) as cluster:
        paths = [cluster.get_mount_path(0) / f"cache-{index}" for index in range(FILE_COUNT)]
        for path in paths:
            path.write_bytes(os.urandom(2 * MIB))
        cluster.run_command("snapshot", "create", "/", "daily")
        for path in paths:
            with open(path, "r+b") as file:
                assert punch_hole(file.fileno(), 0, 9 * MIB // 8) == 0
        time.sleep(2)
        initial_bytes = count_used_bytes(cluster)

        if not IS_CONTROL:
            run_and_print(cluster, "lun", "remove", *list_lun_ids(cluster, "block-0"), check=True)
        time.sleep(OBSERVATION_SECONDS)
        final_bytes = count_used_bytes(cluster)
        print(f"used_bytes: {initial_bytes} -> {final_bytes}")
        assert_correct(final_bytes <= initial_bytes + MIB // 2)


if __name__ == "__main__":
    run_and_exit(run_case)
