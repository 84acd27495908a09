"""A crash of the leader fences a live mount whose lossless link has a round trip of 2.2 s.

The control leaves out the crash.
"""

import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, Policy


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        network.store.set_policy(Policy(delay_seconds=1.1))
        time.sleep(3)
        # The result depends on the time since the last renewal.
        for index in range(2):
            if not IS_CONTROL:
                leader = cluster.get_leader()
                cluster.kill(leader)
                time.sleep(2)
                cluster.start_process(leader)
            time.sleep(14 + 0.45 * index)
            if cluster.get_fences():
                break
        fences = [(event["member"], event["cause"]) for event in cluster.get_fences()]
        network.store.set_policy(FORWARD)
        print(f"fences: {fences} after {index + 1} rounds")
        assert_correct(not fences)


if __name__ == "__main__":
    run_and_exit(run_case)
