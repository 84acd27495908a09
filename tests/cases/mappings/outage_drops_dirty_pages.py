"""An 8 s store outage without a fence drops the stores of a mapping that is idle in it."""

import ctypes
import os
import time

from case_calls import map_shared, read_file, try_call
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

# The mount keeps 3/16 of its memory_limit, which is 12 MiB here and 96 MiB by default.
MEMORY_LIMIT = "64MiB"
FILE_SIZE = 16 * MIB
OUTAGE_SECONDS = 8


def run_case():
    with start_cluster(mounts=2) as cluster:
        cluster.add_config_table("mount", memory_limit=MEMORY_LIMIT)
        cluster.restart_mounts([0])
        descriptor = os.open(cluster.get_mount_path(0) / "image", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_SIZE)
        address = map_shared(descriptor, FILE_SIZE)
        # The kernel permits more dirty pages after the mount has written some.
        for value in b"abc":
            ctypes.memset(address, value, FILE_SIZE)
            os.fsync(descriptor)
        ctypes.memset(address, ord("x"), FILE_SIZE)
        if not IS_CONTROL:
            with cluster.pause_processes("metadata-0", "metadata-1"):
                time.sleep(OUTAGE_SECONDS)
        for index in (0, 1):
            cluster.wait_until_writable(index)
        outcome = try_call(os.fsync, descriptor)
        lost_count = FILE_SIZE - read_file(cluster.get_mount_path(1) / "image").count(b"x")
        fence_count = len(cluster.get_fences())
    print(f"fsync after the outage: {outcome}; lost bytes: {lost_count}; fences: {fence_count}")
    assert_correct(outcome == "ok")
    assert_correct(lost_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
