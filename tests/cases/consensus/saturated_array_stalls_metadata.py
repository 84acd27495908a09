"""Writers that saturate a slow array stop the mutations of an idle mount, although all replicas run
(CW1, R23). The leader replaces each witness that is behind a queue with a LUN that is as busy, and
no such change may hold the commits.
"""

import os
import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

WRITER_MOUNT_COUNT = 8
WRITERS_PER_MOUNT = 2
BYTES_PER_SECOND = MIB
LOAD_SECONDS = 40
MAX_LATENCY_SECONDS = 3


def run_case() -> None:
    """--control starts no writer."""
    with start_cluster(mounts=WRITER_MOUNT_COUNT + 1, size="8G", arena_size="32M",
                       block_servers=6, paths=1) as cluster:
        cluster.enable_disk_limits()
        *writer_paths, idle_path = cluster.get_mount_paths()

        def count_group_changes() -> int:
            return sum(cluster.read_log(name).count("changing the group")
                       for name in cluster.get_names("metadata-"))

        cluster.run_command("wait-healthy")
        initial_change_count = count_group_changes()
        for name in cluster.get_names("block-"):
            cluster.limit_disk(name, BYTES_PER_SECOND)
        for path in [] if IS_CONTROL else writer_paths:
            for index in range(WRITERS_PER_MOUNT):
                cluster.start_rewriter(path / f"frame-{path.name}-{index}")
        max_latency = 0.0
        end_time = time.monotonic() + LOAD_SECONDS
        while (start_time := time.monotonic()) < end_time:
            try:
                os.utime(idle_path)
            except OSError as error:
                print(error)
            max_latency = max(max_latency, time.monotonic() - start_time)
            time.sleep(0.1)
        for name in cluster.get_names("block-"):
            cluster.limit_disk(name, 0)
        change_count = count_group_changes() - initial_change_count
        print(f"{max_latency=:.1f} {change_count=}")
        # Without a change of the witnesses, a long latency comes from the machine.
        assert_correct(change_count == 0 or max_latency < MAX_LATENCY_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
