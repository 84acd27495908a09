"""Dropped packets lapse the lease of an idle mount in less than 4 s, because it must reconnect
afterwards. The control drops them for 2.5 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import sleep_until
from scenarios.dropping_proxy import insert_dropping_proxy

PARTITION_SECONDS = 2.5 if IS_CONTROL else 3.9
# The age of each mount's lease when the partition starts, unless it has renewed again.
LEASE_AGES = (1.95, 1.7, 1.45)


def run_case():
    with start_cluster(mounts=len(LEASE_AGES), size="64M") as cluster:
        proxy = insert_dropping_proxy(cluster, range(len(LEASE_AGES)))
        # A resumed mount renews at once.
        names = cluster.get_names("mount-")
        cluster.pause(*names)
        start_time = time.monotonic() + 2 + max(LEASE_AGES)
        for name, age in zip(names, LEASE_AGES):
            sleep_until(start_time - age)
            cluster.resume(name)
        sleep_until(start_time)
        proxy.set_dropping(True)
        with ThreadPoolExecutor() as executor:
            calls = [executor.submit(try_call, os.utime, path)
                     for path in cluster.get_mount_paths()]
            sleep_until(start_time + PARTITION_SECONDS)
            assert not any(call.done() and call.result() == "ok" for call in calls)
            proxy.set_dropping(False)
        outcomes = [call.result() for call in calls]
        print(f"utime after {time.monotonic() - start_time:.2f} s: {outcomes}")
        assert_correct(set(outcomes) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
