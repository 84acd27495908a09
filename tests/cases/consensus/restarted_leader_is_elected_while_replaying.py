"""A leader that is killed and restarted at once is elected before it has replayed its log, so
mounts wait for that replay beside two healthy followers.

The control restarts it after the election.
"""

import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

ROUND_COUNT = 5


def run_case() -> None:
    reelection_count = 0
    with start_cluster(mounts=1, size="128M") as cluster:
        for _ in range(ROUND_COUNT):
            cluster.run_command("wait-healthy")
            leader = cluster.get_leader()
            cluster.kill(leader)
            time.sleep(3 if IS_CONTROL else 0)
            cluster.start_process(leader)
            cluster.wait_until_writable(0)
            reelection_count += cluster.get_leader() == leader
    print(f"reelection_count={reelection_count} of {ROUND_COUNT}")
    # A reelection is correct if the followers get no CPU for a second.
    assert_correct(reelection_count <= ROUND_COUNT // 2)


if __name__ == "__main__":
    run_and_exit(run_case)
