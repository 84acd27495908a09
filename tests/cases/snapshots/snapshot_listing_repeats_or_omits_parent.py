"""A listing in a snapshot has ".." last, for Samba. It must have each name once, at any length."""

import subprocess

from case_setup import ARENAFS, assert_correct, run_and_exit, start_cluster

ENTRY_COUNTS = (0, 1, 1500)


def run_case():
    with start_cluster(mounts=1, size="256M") as cluster:
        mount = cluster.get_mount_path(0)
        for count in ENTRY_COUNTS:
            (mount / str(count)).mkdir()
            for index in range(count):
                (mount / str(count) / str(index)).mkdir()
        cluster.run_command("snapshot", "create", "/", "all")
        for prefix in ([], [ARENAFS, "run", "--"]) * 2:
            for count in ENTRY_COUNTS:
                names = subprocess.check_output(
                    [*prefix, "ls", "-f", mount / ".snapshots/all" / str(count)], text=True).split()
                assert_correct(names[-1] == "..")
                assert_correct(sorted(names) == sorted([".", "..", *map(str, range(count))]))


if __name__ == "__main__":
    run_and_exit(run_case)
