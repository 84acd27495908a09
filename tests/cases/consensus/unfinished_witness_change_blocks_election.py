"""The array stalls during a change of the witnesses, and every replica runs. Mutations continue,
but after a leadership transfer no leader is elected until the stall ends (CW1).

The votes of all replicas must replace the claim during that change too.
"""

import time

from case_moves import is_mount_served
from case_replicas import insert_watermark_proxies
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until
from tcp_proxy import BLACK_HOLE, FORWARD, Policy

# Leaves time to begin the outage between the start of a change and its first raise.
SLOW_LINK = Policy(delay_seconds=0.15)


def run_case() -> None:
    """--control lets the change end before the array becomes silent."""
    with start_cluster(mounts=1, size="256M", block_servers=4, paths=1) as cluster:
        proxies = insert_watermark_proxies(cluster)
        leader_name = cluster.get_leader()
        follower_name = next(name for name in cluster.get_names("metadata-") if name != leader_name)

        def count_group_changes() -> int:
            return cluster.read_log(leader_name).count("changing the group")

        change_count = count_group_changes()
        proxies.set_policy(SLOW_LINK)
        cluster.kill(cluster.run_json_command("replica", "list")["witnesses"][0]["name"])
        wait_until(lambda: count_group_changes() > change_count, "the change began")
        time.sleep(3 if IS_CONTROL else 0)
        proxies.set_policy(BLACK_HOLE)
        time.sleep(2)
        assert_correct(is_mount_served(cluster, "before"))

        run_and_print(cluster, "transfer-leadership", follower_name, "--timeout", "20s")
        print([(server["name"], server["state"], server.get("problem"))
               for server in cluster.get_status()["metadata_servers"]])
        is_served = is_mount_served(cluster, "after")
        proxies.set_policy(FORWARD)
        print(f"after the outage: leader={cluster.get_leader()}")
        assert_correct(is_served)


if __name__ == "__main__":
    run_and_exit(run_case)
