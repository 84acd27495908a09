"""Each disk call takes two thirds of `operation_timeout`. The array takes writes, but shows no
progress for so long that `close` gives EIO ("The whole array is slow").

--control uses disk calls of 1 s.
"""

import os

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N432"
NEEDS_IDLE_MACHINE = True
SECONDS_PER_MIB = 1 if IS_CONTROL else 8


def run_case() -> None:
    with start_cluster(mounts=1, size="1G", block_servers=2, paths=1) as cluster:
        cluster.set_timers(operation_timeout="12s")
        cluster.enable_disk_limits()
        names = cluster.get_names("block-")
        for name in names:
            cluster.limit_disk(name, MIB // SECONDS_PER_MIB)
        has_failed = False
        try:
            (cluster.get_mount_path(0) / "frame").write_bytes(os.urandom(8 * MIB))
        except OSError as error:
            print(error)
            has_failed = True
        for name in names:
            cluster.limit_disk(name, 0)
        assert_correct(not has_failed)


if __name__ == "__main__":
    run_and_exit(run_case)
