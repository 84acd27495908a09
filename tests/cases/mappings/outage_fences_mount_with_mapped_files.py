"""An outage of the store recalls 2,000 mapped files at once. Their threads stall the daemon, which
is then fenced, and drops the stores (R15, R10, PG10). --control has no outage.
"""

import os
import time

from case_calls import read_by_sendfile
from case_mapped_files import FILES_PER_WORKER, WORKER_COUNT, keep_mapped_files
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

IS_CPU_HEAVY = True

CPU_COUNT = 4
OUTAGE_SECONDS = 0 if IS_CONTROL else 7


def load_first_byte(path):
    with open(path, "rb") as file:
        return read_by_sendfile(file.fileno())[0]


def run_case():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CPU_COUNT])
    with start_cluster(mounts=2, size="1G", paths=2) as cluster, keep_mapped_files(cluster):
        with cluster.pause_processes(*cluster.get_names("metadata")):
            time.sleep(OUTAGE_SECONDS)
        start_time = time.monotonic()
        for index in range(2):
            cluster.wait_until_writable(index)
        print(f"writable after {time.monotonic() - start_time:.1f} s")
        assert_correct(not cluster.get_fences())
        assert_correct(all(load_first_byte(cluster.get_mount_path(1) / f"{worker}/{index}") == 1
                           for worker in range(WORKER_COUNT) for index in range(FILES_PER_WORKER)))
        assert_correct(not cluster.get_fences())


if __name__ == "__main__":
    run_and_exit(run_case)
