"""In a container, root's fchmod fails just after B has given its file away."""

import os

from case_calls import try_call
from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit


def run_case():
    outcomes = set()
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        for index in range(10):
            path_a, path_b = (mount / str(index) for mount in cluster.get_mount_paths())
            with open(path_a, "wb") as file:
                os.chown(path_b, 1001, 1001)
                outcomes.add(try_call(os.fchmod, file.fileno(), 0o600))
    print(f"outcomes of fchmod: {outcomes}")
    assert_correct(outcomes == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
