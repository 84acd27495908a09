"""A rolling restart of the replicas fences a live mount whose lossless link has a round trip of
2.2 s. A leader change alone does not.

A follower's restart closes the mount's standby connection. If that follower leads next, the
mount needs two handshakes and a probe before its first renewal.
"""

import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, Policy

NEEDS_IDLE_MACHINE = True


def run_case() -> None:
    """--control restarts only the leader."""
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        network.store.set_policy(Policy(delay_seconds=1.1))
        time.sleep(14)
        assert not cluster.get_fences()
        leader_name = cluster.get_leader()
        follower_names = sorted(set(cluster.get_names("metadata-")) - {leader_name})
        for name in ([] if IS_CONTROL else follower_names) + [leader_name]:
            cluster.kill(name, signal_number=signal.SIGTERM)
            cluster.start_process(name)
            cluster.run_command("wait-healthy")
        time.sleep(14)
        fences = [(event["member"], event["cause"]) for event in cluster.get_fences()]
        network.store.set_policy(FORWARD)
        print(f"{fences=}")
        assert_correct(not fences)


if __name__ == "__main__":
    run_and_exit(run_case)
