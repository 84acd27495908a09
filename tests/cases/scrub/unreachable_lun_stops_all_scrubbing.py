"""While one block server is down, no new scrub pass starts, so damage on the other server's LUNs is
never reported (P4).
"""

import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import MIB


def run_case():
    with start_cluster(mounts=1, size="128M") as cluster:
        extents = {}
        while len(extents) < 2:
            name = os.urandom(4).hex()
            (cluster.get_mount_path(0) / name).write_bytes(os.urandom(4 * MIB))
            extent = cluster.run_json_command("info", f"/{name}")["extents"][0]
            extents[extent["lun_id"] % 2] = extent
        cluster.run_command("scrub", "run", "--wait")
        if not IS_CONTROL:
            cluster.kill("block-1")
        cluster.run_command("scrub", "set", "--interval", 1)
        time.sleep(6)
        initial_count = cluster.run_json_command("scrub", "status")["completed_pass_count"]
        with open(cluster.get_lun_paths()[extents[0]["lun_id"]], "r+b", 0) as lun:
            os.pwrite(lun.fileno(), bytes(100), extents[0]["lun_offset"])
        deadline = time.monotonic() + 25
        while (
            not (findings := cluster.run_json_command("scrub", "findings"))
            and time.monotonic() < deadline
        ):
            time.sleep(0.5)
        status = cluster.run_json_command("scrub", "status")
        print(
            f"findings on block-0's LUNs: {len(findings)}; passes since the damage, with an"
            f" interval of 1 s: {status['completed_pass_count'] - initial_count};"
            f" pending_lun_ids={status['pending_lun_ids']}"
        )
        assert_correct(findings)


if __name__ == "__main__":
    run_and_exit(run_case)
