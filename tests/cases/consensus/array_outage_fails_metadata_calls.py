"""While no block server answers, mkdir and stat give EIO although every replica is healthy. The
control pauses only one of the two block servers.
"""

import os

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        # Exceeds membership_lease, after which the leader answers no query.
        cluster.set_timers(operation_timeout="7s")
        mount = cluster.get_mount_path(0)
        (mount / "frame").touch()
        with cluster.pause_processes(*cluster.get_names("block-")[IS_CONTROL:]):
            outcomes = [try_call(os.mkdir, mount / "shot"), try_call(os.stat, mount / "frame")]
    print(f"{outcomes=}")
    assert_correct(outcomes == ["ok", "ok"])


if __name__ == "__main__":
    run_and_exit(run_case)
