"""The trash is full, and paused mounts hold the unused space in their grants. Another mount's write
then waits for longer than a cache lease.
"""

import os
import time

from case_setup import MIB, assert_correct, create_cluster, run_and_exit
from fault_cluster import get_mount_names

OPEN_BUG = "N387"
PAUSED_COUNT = 3
MAX_DELAY_SECONDS = 1.1
DATA = os.urandom(8 * MIB)


def run_case() -> None:
    with create_cluster() as cluster:
        cluster.has_trash = True
        cluster.start(mounts=PAUSED_COUNT + 1, size="256M", arena_size="4M", block_servers=8)
        *idle_paths, writer_path = cluster.get_mount_paths()
        # Striping gives each mount one grant per block server.
        for index, path in enumerate(idle_paths):
            (path / f"small-{index}").write_bytes(DATA[:2 * MIB])
        durations = []
        with cluster.pause_processes(*get_mount_names(range(PAUSED_COUNT))):
            for index in range(24):
                with open(writer_path / f"frame-{index}", "wb", 0) as file:
                    start_time = time.monotonic()
                    file.write(DATA)
                    os.fsync(file)
                    durations.append(time.monotonic() - start_time)
                (writer_path / f"frame-{index}").unlink()
        print(f"max_duration={max(durations):.2f}")
        assert_correct(max(durations) < MAX_DELAY_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
