"""The disk of block-1 stalls for 15 s and recovers. When that of block-0 stalls afterwards, a mount
still takes block-1 for slow, and resends after 30 s (K11: mounts write elsewhere after 3 s).

--control leaves out the first stall.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N454"
MOUNT_COUNT = 2
MAX_WRITE_SECONDS = 20


def measure_writes(directory: Path) -> float:
    start_time = time.monotonic()
    for index in range(2):
        (directory / f"frame-{directory.name}-{index}").write_bytes(bytes(16 * MIB))
    return round(time.monotonic() - start_time, 1)


def run_case() -> None:
    with (start_cluster(mounts=MOUNT_COUNT, size="2G", block_servers=2, paths=1) as cluster,
          ThreadPoolExecutor(MOUNT_COUNT) as executor):
        cluster.enable_disk_stalls("block-0", "block-1")
        with cluster.stall_disks(*([] if IS_CONTROL else ["block-1"])):
            list(executor.map(measure_writes, cluster.get_mount_paths()))
            time.sleep(12)
        time.sleep(5)
        with cluster.stall_disks("block-0"):
            durations = list(executor.map(measure_writes, cluster.get_mount_paths()))
        print(f"{durations=}")
        assert_correct(max(durations) < MAX_WRITE_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
