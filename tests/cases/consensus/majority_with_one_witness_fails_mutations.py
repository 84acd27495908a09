"""With one replica and two of three block servers down, mkdir gives EIO although the store has a
majority (C1). The control stops only one block server.
"""

import os

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N324"


def run_case() -> None:
    with start_cluster(mounts=1, block_servers=3, paths=1, size="256M") as cluster:
        cluster.set_timers(operation_timeout="3s")
        cluster.run_command("wait-healthy")
        leader = cluster.get_leader()
        follower = next(name for name in cluster.get_names("metadata-") if name != leader)
        cluster.kill(follower, *cluster.get_names("block-")[1 + IS_CONTROL:])
        outcome = try_call(os.mkdir, cluster.get_mount_path(0) / "shot")
    print(f"mkdir: {outcome}")
    assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
