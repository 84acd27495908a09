"""Checks that a restarted block server flushes its predecessor's dirty pages before it confirms a
fence (P3); it does.
"""

import ctypes
import subprocess

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import KIB, MIB
from harness import wait_until

# The set-up needs dirty pages, which any process on the machine can have written back.
NEEDS_IDLE_MACHINE = True


def count_dirty_pages(cluster):
    """Returns the dirty and writeback pages in the arenas of all LUN files, from cachestat(2)."""
    page_count = 0
    for path in cluster.get_lun_paths():
        statistics = (ctypes.c_uint64 * 5)()
        with open(path, "rb") as lun:
            assert (
                LIBC.syscall(
                    451, lun.fileno(), (ctypes.c_uint64 * 2)(2 * MIB, 0), statistics, 0
                )
                == 0
            )
        page_count += statistics[1] + statistics[2]
    return page_count


def run_case():
    with start_cluster(mounts=1, block_servers=1, size="128M") as cluster:
        # fdatasync of 8 MiB then takes over a minute, so the pages stay dirty.
        cluster.preload_library(
            "libslow_disk.so",
            ["block-0"],
            ARENAFS_DISK_MODE="cached",
            ARENAFS_DISK_BYTES_PER_SECOND=str(100 * KIB),
        )
        if not IS_CONTROL:
            cluster.start_child(
                "dd",
                "if=/dev/urandom",
                f"of={cluster.get_mount_path(0)}/frame",
                "bs=1M",
                "count=8",
                "status=none",
                stderr=subprocess.DEVNULL,
            )
            wait_until(lambda: count_dirty_pages(cluster) >= 1024, "4 MiB were dirty", 20)
        cluster.kill("mount-0", "block-0")
        cluster.start_process("block-0")
        cluster.run_command("wait-healthy")
        initial_count = count_dirty_pages(cluster)
        assert IS_CONTROL or initial_count > 0, "the kernel wrote the pages back before the fence"
        cluster.run_command("fence", "mount-0")
        final_count = count_dirty_pages(cluster)
        print(
            f"dirty pages after the restart: {initial_count}; after the confirmed fence:"
            f" {final_count}"
        )
        assert_correct(final_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
