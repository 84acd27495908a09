"""An array that is equally slow on every path makes the LUNs move back and forth (FO1).

docs/failover.md: "a fault of the whole array moves no LUN while it lasts".
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call, write_file
from case_disk_faults import count_moves, enable_disk_faults, set_disk_fault
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

FAULT_SECONDS = int(os.environ.get("FAULT_SECONDS", 30))
LATENCIES = os.environ.get("LATENCIES", "1500 2500").split()


def write_frames(directory, index, end_time):
    outcomes = []
    while (start_time := time.monotonic()) < end_time:
        outcome = try_call(write_file, directory / f"{index}-{len(outcomes)}", os.urandom(64 * KIB))
        outcomes.append((outcome, round(time.monotonic() - start_time)))
    return outcomes


def run_case():
    """--control stops the standby, so that no LUN can move."""
    with start_cluster(mounts=2, size="1G", paths=2) as cluster, ThreadPoolExecutor(2) as pool:
        cluster.set_timers(failback_delay="1s")
        enable_disk_faults(cluster)
        names = cluster.get_names("block-")
        if IS_CONTROL:
            cluster.kill("block-1", signal_number=15)
            time.sleep(3)
        move_count = count_moves(cluster)

        set_disk_fault(cluster, names, "latency", *LATENCIES)
        end_time = time.monotonic() + FAULT_SECONDS
        writers = [pool.submit(write_frames, cluster.get_mount_path(index), index, end_time)
                   for index in range(2)]
        outcomes = [outcome for writer in writers for outcome in writer.result()]
        move_count = count_moves(cluster) - move_count
        set_disk_fault(cluster, names, "none")
        print(f"move_count={move_count} outcomes_and_seconds={outcomes}")
        assert_correct(move_count == 0 and all(outcome == "ok" for outcome, _ in outcomes))


if __name__ == "__main__":
    run_and_exit(run_case)
