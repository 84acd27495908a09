"""While every block server is paused, hole punching hangs, although it needs no data I/O (R11)."""

import ctypes
import os
import threading

from case_calls import libc, write_file
from case_setup import IS_CONTROL, MIB, run_and_exit, start_cluster

PUNCH_HOLE_AND_KEEP_SIZE = 3


def run_case():
    """--control truncates the file instead."""
    with start_cluster(mounts=1, size="256M") as cluster:
        path = cluster.get_mount_path(0) / "frame"
        write_file(path, bytes(MIB))
        descriptor = os.open(path, os.O_WRONLY)
        call = (threading.Thread(target=os.ftruncate, args=(descriptor, 0)) if IS_CONTROL else
                threading.Thread(target=libc.fallocate, args=(
                    descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(MIB))))
        with cluster.pause_processes("block-0", "block-1"):
            call.start()
            call.join(10)
            is_blocked = call.is_alive()
        call.join()
        os.close(descriptor)
    print(f"is_blocked={is_blocked} after 10 s")
    return is_blocked


if __name__ == "__main__":
    run_and_exit(run_case)
