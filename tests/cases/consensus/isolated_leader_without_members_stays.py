"""A leader that no mount reaches keeps leading if no mount holds a lease, so none can join."""

import os
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD


def run_case():
    """--control never cuts the mounts off from the followers, so they are not fenced."""
    with start_cluster(mounts=2, size="256M") as cluster:
        proxies = cluster.insert_proxies([0, 1]).store
        leader = cluster.get_leader()
        if not IS_CONTROL:
            proxies.set_policy(BLACK_HOLE)
            cluster.wait_for_confirmed_fences(["mount-0", "mount-1"])
        for name, proxy in zip(cluster.get_names("metadata-"), proxies):
            proxy.set_policy(BLACK_HOLE if name == leader else FORWARD)
        time.sleep(15)
        outcomes = [try_call(os.utime, path) for path in cluster.get_mount_paths()]
        print(f"utime after 15 s: {outcomes}; leader: {leader}, then {cluster.get_leader()}")
        proxies.set_policy(FORWARD)
        assert_correct(outcomes == ["ok", "ok"])


if __name__ == "__main__":
    run_and_exit(run_case)
