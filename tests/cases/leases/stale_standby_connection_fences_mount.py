"""A mount's link is slow for a few seconds. Later a firewall expires its idle connections to the
followers, and drops their packets. The next change of the leader fences that healthy mount.

The slow period opens a renewal connection to each follower. If that stays open, the first renewal
with the new leader waits on it for longer than the lease.
"""

import os
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD, Policy


def run_case() -> None:
    """--control leaves the slow period out."""
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        leader_name = cluster.get_leader()
        network.store.set_policy(FORWARD if IS_CONTROL else Policy(delay_seconds=0.6))
        time.sleep(8)
        network.store.set_policy(FORWARD)
        time.sleep(4)

        for name, proxy in zip(cluster.get_names("metadata-"), network.store):
            if name != leader_name:
                proxy.set_policy(BLACK_HOLE)
                proxy.set_policy(FORWARD, include_open_connections=False)
        time.sleep(1)
        assert not cluster.get_fences()
        descriptor = os.open(cluster.get_mount_path(0) / "frame", os.O_WRONLY | os.O_CREAT)
        # The leader's host dies while a renewal waits for its reply.
        leader_proxy = network.store[cluster.get_names("metadata-").index(leader_name)]
        outcomes = [try_call(os.write, descriptor, b"accepted")]
        leader_proxy.set_policy(BLACK_HOLE)
        time.sleep(1)
        cluster.kill(leader_name)
        time.sleep(12)
        outcomes.append(try_call(os.close, descriptor))
        fences = [(event["member"], event["cause"]) for event in cluster.get_fences()]
        # The second renewal can arrive just before the fence.
        has_lapsed = "resumes after its lease lapsed" in cluster.read_log("mount-0")
        print(f"write and close: {outcomes}, {fences=} {has_lapsed=}")
        network.store.set_policy(FORWARD)
        assert_correct(not fences and not has_lapsed and outcomes == ["ok", "ok"])


if __name__ == "__main__":
    run_and_exit(run_case)
