"""A server has a sixteenth of the best rate, but a quarter of the median. The mount sends it no new
data, but repeats none of its pending writes elsewhere.
"""

import sys
import time

from case_setup import MIB, TRIGGER_NOT_REACHED, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N431"


def run_case() -> None:
    with start_cluster(mounts=1, block_servers=4, size="2G") as cluster:
        cluster.enable_disk_limits()
        for index, rate in enumerate((48, 12, 12, 3)):
            cluster.limit_disk(f"block-{index}", rate * MIB)
        writers = [cluster.start_rewriter(cluster.get_mount_path(0) / str(index))
                   for index in range(4)]
        deadline = time.monotonic() + 15
        while (not (is_left := "block-3 is slow" in cluster.read_log("mount-0"))
               and time.monotonic() < deadline):
            time.sleep(0.1)
        time.sleep(1)
        is_repeated = "takes no writes" in cluster.read_log("mount-0")
        for index in range(4):
            cluster.limit_disk(f"block-{index}", 0)
        for writer in writers:
            writer.kill()
            writer.wait()
    if not is_left:
        sys.exit(TRIGGER_NOT_REACHED)
    assert_correct(is_repeated)


if __name__ == "__main__":
    run_and_exit(run_case)
