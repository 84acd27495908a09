"""While a `truncate` on A waits to extend a file that B uploads to a slow array, A is paused for
under 4 s and misses one commit of B. A later `stat` on A gives EIO after 10 s. Nobody is fenced,
and the `truncate` succeeds.

The kernel accepts no size from a reply during the truncation, and the leader's notice is not
repeated.
"""

import contextlib
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import (IS_CONTROL, MIB, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_cluster)
from harness import wait_until


def limit_disks(cluster, bytes_per_second):
    for name in cluster.get_names("block-"):
        cluster.limit_disk(name, bytes_per_second)


# --control does not pause A.
def run_case():
    with start_cluster(mounts=3, size="1G", paths=2) as cluster, ThreadPoolExecutor() as pool:
        cluster.enable_disk_limits()
        path_a, path_b, path_c = (mount / "cache" for mount in cluster.get_mount_paths())
        path_c.write_bytes(bytes(10))
        with open(path_b, "ab", 0) as file_b:
            limit_disks(cluster, MIB)
            for _ in range(46):
                file_b.write(os.urandom(MIB))
            truncation = pool.submit(os.truncate, path_a, 1024 * MIB)
            time.sleep(2)
            with contextlib.nullcontext() if IS_CONTROL else cluster.pause_processes("mount-0"):
                start_time = time.monotonic()
                limit_disks(cluster, 10 * MIB)
                time.sleep(1.2)
                wait_until(lambda: path_c.stat().st_size > 10, "B has committed a part")
                limit_disks(cluster, MIB // 4)
                pause_seconds = time.monotonic() - start_time
            time.sleep(1)

            is_waiting, start_time = not truncation.done(), time.monotonic()
            outcome = try_call(os.stat, path_a)
            print(f"stat: {outcome} after {time.monotonic() - start_time:.1f} s; "
                  f"pause_seconds={pause_seconds:.1f} is_waiting={is_waiting}")
            limit_disks(cluster, 0)
            truncation.result()
        assert cluster.get_status()["fence_count"] == 0
    if pause_seconds >= 4 or not is_waiting:
        sys.exit(TRIGGER_NOT_REACHED)
    assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
