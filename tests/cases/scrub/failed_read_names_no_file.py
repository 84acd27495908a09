"""A read that fails with EIO while the array is unreachable is named by no event, finding or log
line.
"""

import json
import time

from case_calls import list_unreadable_files
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=2, block_servers=1, size="64M") as cluster:
        cluster.set_timers(operation_timeout="5s")
        a, b = cluster.get_mount_paths()
        (b / "plate-0001").write_bytes(b"data")
        if not IS_CONTROL:
            cluster.kill("block-0")
        old_log = cluster.read_log("mount-0")
        failures = list_unreadable_files(a, {"plate-0001": b"data"})
        time.sleep(1)
        new_log = cluster.read_log("mount-0").removeprefix(old_log)
        records = (
            json.dumps([cluster.get_events(), cluster.run_json_command("scrub", "findings")])
            + new_log
        )
        print(f"failed reads: {failures}; events, findings and log: {records}")
        assert_correct(not failures or "plate-0001" in records)


if __name__ == "__main__":
    run_and_exit(run_case)
