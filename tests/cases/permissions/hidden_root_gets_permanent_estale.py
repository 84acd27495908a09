"""After another mount's chown, root's chmod and utime by path in a container give ESTALE below
another user's private directory. The control makes it searchable.
"""

import os

from case_calls import try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        path_a, path_b = (mount / "home/frame" for mount in cluster.get_mount_paths())
        path_a.parent.mkdir(0o755 if IS_CONTROL else 0o700)
        os.chown(path_a.parent, 1000, 1000)
        write_file(path_a, b"data")
        os.chown(path_b, 1000, 1000)
        outcomes = []
        for _ in range(3):
            assert path_a.stat().st_uid == 1000
            outcomes += [try_call(os.chmod, path_a, 0o644), try_call(os.utime, path_a)]
        print(f"{outcomes=}")
        assert_correct(set(outcomes) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
