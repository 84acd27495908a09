"""A compaction before a fence makes the mount forget that it has dropped accepted data. A later
fsync returns 0, and a rename replaces a good frame with the damaged one (P1, "Dropped data" in
docs/promises.md).
"""

import os
import time

from case_calls import read_file, try_call, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

TILE = b"t" * KIB
TILE_COUNT = 64


def sync_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def run_case():
    """--control writes the same tiles in ascending order, which needs no compaction."""
    with start_cluster(mounts=2, size="1G") as cluster:
        store = cluster.insert_proxies([0]).store
        a, b = cluster.get_mount_paths()
        good_frame = b"g" * (TILE_COUNT + 1) * KIB
        write_file(b / "frame", good_frame)
        descriptor = os.open(a / "frame.tmp", os.O_WRONLY | os.O_CREAT)
        for index in sorted(range(TILE_COUNT), reverse=not IS_CONTROL):
            os.pwrite(descriptor, TILE, index * KIB)
        # The commit follows after 1 s, and the compaction after 1.5 s.
        time.sleep(2.5)
        os.pwrite(descriptor, TILE, TILE_COUNT * KIB)
        store.set_policy(BLACK_HOLE)
        cluster.wait_for_confirmed_fences(["mount-0"])
        store.set_policy(FORWARD)
        cluster.wait_until_writable(0)
        # The exit of a process discards this result.
        print(f"close: {try_call(os.close, descriptor)}")
        time.sleep(0.5)
        rename_outcome = try_call(os.rename, a / "frame.tmp", a / "frame")
        sync_outcome = try_call(sync_file, a / ("frame" if rename_outcome == "ok" else "frame.tmp"))
        size = len(read_file(b / "frame"))
        print(f"rename: {rename_outcome}, fsync: {sync_outcome}, "
              f"frame has {size} of {len(good_frame)} bytes")
        assert_correct(size == len(good_frame))


if __name__ == "__main__":
    run_and_exit(run_case)
