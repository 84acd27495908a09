"""While no LUN accepts writes, B sees the name of A's unacknowledged mkdir. A restart of the block
servers and a rollback of two replicas then lose it (P2). The control keeps the LUNs writable.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_faults import insert_write_protection
from case_replicas import copy_majority, roll_back_majority
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until


def run_case():
    with (ThreadPoolExecutor() as executor, start_cluster(mounts=2, size="64M") as cluster,
          insert_write_protection(cluster) as is_protected):
        a, b = cluster.get_mount_paths()
        if not IS_CONTROL:
            is_protected.set()
        copy_majority(cluster)
        executor.submit(try_call, (a / "shot").mkdir)
        wait_until((b / "shot").exists, "the name appeared")
        block_servers = cluster.get_names("block-")
        cluster.kill("mount-0", *block_servers)
        is_protected.clear()
        roll_back_majority(cluster)
        for name in block_servers:
            cluster.start_process(name)
        # The intact replica takes longer to boot.
        time.sleep(4)
        cluster.start()
        cluster.wait_until_writable(1)
        assert_correct((b / "shot").exists())


if __name__ == "__main__":
    run_and_exit(run_case)
