"""All replicas restart while the first LUN of a dead block server moves. The election must find
that server's witness on its successor.
"""

from case_moves import is_mount_served, stall_until_killed, start_successor
from case_setup import assert_correct, run_and_exit, run_and_print, start_cluster


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        stall_until_killed(cluster, "block-1")
        cluster.kill("block-0")
        arguments = start_successor(cluster, 0)
        run_and_print(cluster, "lun", "move", "0", "--attest-off", "block-0", check=True)
        names = [*cluster.get_names("metadata-"), "block-1"]
        cluster.kill(*names)
        for name in names:
            cluster.start_process(name)
        result = run_and_print(cluster, *arguments, "--timeout", "30s")
        assert_correct(result.returncode == 0)
        assert_correct(is_mount_served(cluster))


if __name__ == "__main__":
    run_and_exit(run_case)
