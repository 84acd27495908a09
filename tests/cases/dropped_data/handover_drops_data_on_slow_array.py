"""On a slow but healthy array, another mount's one-byte write makes a live mount drop its accepted
data.
"""

import os
import subprocess
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import KIB, MIB


def run_case():
    with start_cluster(mounts=2, block_servers=1, size="1G") as cluster:
        cluster.preload_library(
            "libslow_disk.so",
            ["block-0"],
            ARENAFS_DISK_MODE="cached",
            ARENAFS_DISK_BYTES_PER_SECOND=str(MIB),
        )
        a, b = cluster.get_mount_paths()
        (a / "log").touch()
        # Started first, because exec would close the writer's descriptor and so commit its data.
        other_writer = cluster.start_child(
            "sh",
            "-c",
            'read line && printf x >> "$0"',
            b / ("other" if IS_CONTROL else "log"),
            stdin=subprocess.PIPE,
        )
        descriptor = os.open(a / "log", os.O_WRONLY | os.O_APPEND)
        accepted_size = sum(os.write(descriptor, os.urandom(512 * KIB)) for _ in range(24))
        start_time = time.monotonic()
        other_writer.stdin.write("\n")
        other_writer.stdin.flush()
        try:
            os.close(descriptor)
            close_result = "success"
        except OSError as error:
            close_result = error.strerror
        print(f"close on A after {time.monotonic() - start_time:.1f} s: {close_result}")
        assert other_writer.wait(60) == 0
        size = (b / "log").stat().st_size
        print(
            f"accepted_size={accepted_size} size={size}"
            f" fence_count={cluster.get_status()['fence_count']}"
        )
        assert_correct(size >= accepted_size)


if __name__ == "__main__":
    run_and_exit(run_case)
