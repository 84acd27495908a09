"""The mount forgets that a fence has dropped the mapped stores to an existing file. A rename then
replaces a good frame with the damaged one (P1, "Dropped data" in docs/promises.md).
"""

import ctypes
import os
import subprocess
import time

from c_library import LIBC
from case_calls import map_shared, read_file, try_call, write_file
from case_setup import ARENAFS, IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

SIZE = 64 * KIB


def run_case():
    """--control sets the size through the descriptor that is mapped."""
    with start_cluster(mounts=2, size="1G") as cluster:
        a, b = cluster.get_mount_paths()
        write_file(b / "frame", b"g" * SIZE)
        write_file(a / "frame.tmp", b"")
        if not IS_CONTROL:
            os.truncate(a / "frame.tmp", SIZE)
        # A later child would close its copy of the descriptor, which commits the stores.
        fence = cluster.start_child("sh", "-c", 'read line; exec "$0" fence mount-0 --config "$1"',
                                    ARENAFS, cluster.config_path, stdin=subprocess.PIPE)
        time.sleep(0.2)
        descriptor = os.open(a / "frame.tmp", os.O_RDWR)
        if IS_CONTROL:
            os.ftruncate(descriptor, SIZE)
        address = map_shared(descriptor, SIZE)
        ctypes.memset(address, ord("g"), SIZE)
        fence.communicate("\n")
        assert fence.returncode == 0
        cluster.wait_until_writable(0)
        LIBC.munmap(address, SIZE)
        # The exit of a process discards this result.
        print(f"close: {try_call(os.close, descriptor)}")
        time.sleep(0.5)
        outcome = try_call(os.rename, a / "frame.tmp", a / "frame")
        zero_count = read_file(b / "frame").count(0)
        print(f"rename: {outcome}, {zero_count} of the frame's {SIZE} bytes are zero")
        assert_correct(zero_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
