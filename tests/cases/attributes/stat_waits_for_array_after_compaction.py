"""On a mount that is cut off from the array, stat of a compacted file with an uncommitted write
waits for the array and then fails with EIO.
"""

import os
import time

from case_calls import try_call
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

TILE = b"t" * KIB
TILE_COUNT = 64


def run_case():
    """--control writes the same tiles in ascending order, which needs no compaction."""
    with start_cluster(mounts=1, size="1G") as cluster:
        cluster.set_timers(operation_timeout="8s")
        array = cluster.insert_proxies([0]).array
        path = cluster.get_mount_path(0) / "frame"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        for index in sorted(range(TILE_COUNT), reverse=not IS_CONTROL):
            os.pwrite(descriptor, TILE, index * KIB)
        # The commit follows after 1 s, and the compaction after 1.5 s.
        time.sleep(2.5)
        os.pwrite(descriptor, TILE, TILE_COUNT * KIB)
        array.set_policy(BLACK_HOLE)
        start_time = time.monotonic()
        outcome = try_call(os.stat, path)
        print(f"stat: {outcome} after {time.monotonic() - start_time:.1f} s")
        array.set_policy(FORWARD)
        try_call(os.close, descriptor)
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
