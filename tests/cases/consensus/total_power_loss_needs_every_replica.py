"""After all processes have died at once, two of three replicas and every block server start again,
and no leader is elected. Acknowledged files stay unreadable until the third replica is started.

The brief allows refused I/O only while the store has no majority. Promises P1, P5 and C1.
"""

import os
import time

from case_calls import get_read_outcome
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G24"
ELECTION_TIMEOUT_SECONDS = 30


# --control kills the third replica 5 s before the other processes.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        path, data = cluster.get_mount_path(0) / "frame", os.urandom(MIB)
        path.write_bytes(data)
        absent_name = next(name for name in cluster.get_names("metadata-")
                           if name != cluster.get_leader())
        names = [name for name in cluster.get_names() if name != absent_name]
        if IS_CONTROL:
            cluster.kill(absent_name)
            cluster.wait_until_writable(0)
            time.sleep(5)
        cluster.kill(*filter(cluster.is_running, cluster.get_names()))

        for name in names:
            if name.startswith(("metadata-", "block-")):
                cluster.start_process(name)
        deadline = time.monotonic() + ELECTION_TIMEOUT_SECONDS
        while not (leader := cluster.get_status()["leader"]) and time.monotonic() < deadline:
            time.sleep(0.5)
        print(f"leader={leader} without {absent_name}")
        run_and_print(cluster, "status")

        cluster.start()
        assert get_read_outcome(path, data) == "ok"
        assert_correct(leader)


if __name__ == "__main__":
    run_and_exit(run_case)
