"""Page writes that wait for the array keep an unrelated flock after its holder exits.

Mount A reaches the store but not the array. 300 separate dirty pages take all 128 background
requests, behind which the kernel queues RELEASE. The control has 64 dirty pages.
"""

import ctypes
import os
import subprocess
import threading
import time

from c_library import LIBC
from case_calls import map_shared, try_call, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD

PAGE_COUNT = 64 if IS_CONTROL else 300
STRIDE = 8192
TIMEOUT_SECONDS = 15


def run_case() -> None:
    with start_cluster(mounts=2, size="1G") as cluster:
        paths = cluster.insert_proxies([0])
        mount_a, mount_b = cluster.get_mount_paths()
        write_file(f"{mount_a}/job.lock", b"")
        descriptor = os.open(mount_a / "cache", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, PAGE_COUNT * STRIDE)
        address = map_shared(descriptor, PAGE_COUNT * STRIDE)
        # Started first, because a child's exec would close `descriptor`, which waits for the array.
        job = subprocess.Popen(
            ["sh", "-c", f"echo; read line; flock {mount_a}/job.lock true && "
             f"flock --timeout {TIMEOUT_SECONDS} {mount_b}/job.lock true"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        job.stdout.readline()
        paths.array.set_policy(BLACK_HOLE)
        for index in range(PAGE_COUNT):
            ctypes.memset(address + index * STRIDE, 1, 1)
        writeback = threading.Thread(target=try_call, args=(os.fsync, descriptor))
        writeback.start()
        time.sleep(1)
        start_time = time.monotonic()
        job.communicate(b"\n")
        print(f"flock on B is {'blocked' if job.returncode else 'granted'} "
              f"{time.monotonic() - start_time:.1f} s after its holder on A exited")
        paths.array.set_policy(FORWARD)
        writeback.join()
        LIBC.munmap(address, PAGE_COUNT * STRIDE)
        try_call(os.close, descriptor)
    assert_correct(job.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
