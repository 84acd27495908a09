"""SIGTERM in an outage that outlasts operation_timeout drops mapped pages without an event."""

import ctypes
import os
import signal
import time

from c_library import LIBC
from case_calls import map_shared, read_file, try_call, write_file
from case_faults import restart_mount_with_prefix
from case_setup import KIB, assert_correct, run_and_exit, start_cluster
from harness import wait_until

FILE_SIZE = 64 * KIB
OPERATION_TIMEOUT_SECONDS = 6


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        cluster.add_config_table("timers", operation_timeout=f"{OPERATION_TIMEOUT_SECONDS}s")
        restart_mount_with_prefix(cluster, "env")
        a, b = cluster.get_mount_paths()
        write_file(a / "frame", bytes(FILE_SIZE))
        descriptor = os.open(a / "frame", os.O_RDWR)
        address = map_shared(descriptor, FILE_SIZE)
        os.close(descriptor)
        ctypes.memset(address, 7, FILE_SIZE)
        with cluster.pause_processes("metadata-0", "metadata-1"):
            wait_until(lambda: try_call(os.utime, a) != "ok", "the lease lapsed")
            cluster.send_signal(signal.SIGTERM, "mount-0")
            time.sleep(OPERATION_TIMEOUT_SECONDS + 2)
        cluster.wait_until_writable(1)
        wait_until(lambda: not cluster.is_running("mount-0"), "mount-0 exited")
        LIBC.munmap(address, FILE_SIZE)
        lost_count = FILE_SIZE - read_file(b / "frame").count(7)
        is_listed = "frame" in cluster.run_command("events").stdout
    print(f"lost bytes: {lost_count}; events lists the file: {is_listed}")
    assert_correct(lost_count == 0 or is_listed)


if __name__ == "__main__":
    run_and_exit(run_case)
