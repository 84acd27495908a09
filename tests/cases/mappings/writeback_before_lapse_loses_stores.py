"""A writeback that starts in a store outage before the lease lapses drops its stores.

The program has closed its descriptor, so no call reports the loss. Every later store to another
mapping of the same handle is lost too. The control unmaps after the lapse.
"""

import ctypes
import os
import threading
import time

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

PART_SIZE = 64 * KIB
OUTAGE_SECONDS = 8
# The membership lease lapses after 4 to 6 s.
UNMAP_DELAY = 7 if IS_CONTROL else 1


def run_case():
    with start_cluster(mounts=2) as cluster:
        path = cluster.get_mount_path(0) / "image"
        write_file(path, bytes(2 * PART_SIZE))
        descriptor = os.open(path, os.O_RDWR)
        address = map_shared(descriptor, 2 * PART_SIZE)
        os.close(descriptor)
        ctypes.memset(address, ord("a"), PART_SIZE)
        unmapper = threading.Timer(UNMAP_DELAY, LIBC.munmap, (address, PART_SIZE))
        with cluster.pause_processes("metadata-0", "metadata-1"):
            unmapper.start()
            time.sleep(OUTAGE_SECONDS)
        unmapper.join()
        for index in (0, 1):
            cluster.wait_until_writable(index)
        ctypes.memset(address + PART_SIZE, ord("b"), PART_SIZE)
        LIBC.munmap(address + PART_SIZE, PART_SIZE)
        time.sleep(1)
        content = read_file(cluster.get_mount_path(1) / "image")
        fence_count = len(cluster.get_fences())
    lost_counts = [PART_SIZE - content.count(value) for value in (b"a", b"b")]
    print(f"lost bytes: {lost_counts[0]} from before the outage, {lost_counts[1]} from after it; "
          f"fences: {fence_count}")
    assert_correct(not any(lost_counts))


if __name__ == "__main__":
    run_and_exit(run_case)
