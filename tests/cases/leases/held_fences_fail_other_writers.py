"""On a nearly full array, the held fences of three killed mounts fail another mount's write with
EIO, although its data fits.
"""

import os
import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


def write_file(path, size):
    with open(path, "wb", 0) as file:
        for _ in range(size // MIB):
            file.write(bytes(MIB))


def get_free_size(path):
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize


def run_case():
    with start_cluster(mounts=4, size="512M") as cluster:
        # The default equals operation_timeout, so the hold could end just before the write fails.
        cluster.set_timers(brake_hold="120s")
        a = str(cluster.get_mount_path(0))
        write_file(a + "/old-frames", 420 * MIB)
        # Each mount keeps grants after it has written.
        for index in (1, 2, 3):
            write_file(cluster.get_mount_path(index) / f"frame-{index}", MIB)
        time.sleep(1)
        # Two silent mounts are fenced after 6 s. The fences of three are held.
        for index in (1, 2) if IS_CONTROL else (1, 2, 3):
            cluster.kill(f"mount-{index}")
        free_size = get_free_size(a)
        size = free_size - 10 * MIB
        start_time = time.monotonic()
        try:
            write_file(a + "/new-frame", size)
            result = "ok"
        except OSError as error:
            result = error.strerror
        print(
            f"writing {size // MIB} MiB with {free_size // MIB} MiB free: {result} after "
            f"{time.monotonic() - start_time:.1f} s"
        )
    assert_correct(result == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
