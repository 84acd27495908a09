"""While a mount reaches no block server, hole punching hangs, although it needs none (R11)."""

import ctypes
import os
import threading

from case_calls import libc, write_file
from case_setup import IS_CONTROL, MIB, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

PUNCH_HOLE_AND_KEEP_SIZE = 3


def run_case():
    """--control truncates the file instead."""
    with start_cluster(mounts=1, size="256M") as cluster:
        array = cluster.insert_proxies([0]).array
        path = cluster.get_mount_path(0) / "frame"
        write_file(path, bytes(MIB))
        descriptor = os.open(path, os.O_WRONLY)
        call = (threading.Thread(target=os.ftruncate, args=(descriptor, 0)) if IS_CONTROL else
                threading.Thread(target=libc.fallocate, args=(
                    descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(MIB))))
        array.set_policy(BLACK_HOLE)
        call.start()
        call.join(10)
        is_blocked = call.is_alive()
        array.set_policy(FORWARD)
        call.join()
        os.close(descriptor)
    print(f"is_blocked={is_blocked} after 10 s")
    return is_blocked


if __name__ == "__main__":
    run_and_exit(run_case)
