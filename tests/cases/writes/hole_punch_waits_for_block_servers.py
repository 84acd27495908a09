"""While a mount reaches no block server, hole punching hangs, although it needs none."""

import ctypes
import os
import threading

from c_library import LIBC
from case_calls import write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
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
                threading.Thread(target=LIBC.fallocate, args=(
                    descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(MIB))))
        array.set_policy(BLACK_HOLE)
        call.start()
        call.join(10)
        is_blocked = call.is_alive()
        array.set_policy(FORWARD)
        call.join()
        os.close(descriptor)
    print(f"is_blocked={is_blocked} after 10 s")
    assert_correct(not is_blocked)


if __name__ == "__main__":
    run_and_exit(run_case)
