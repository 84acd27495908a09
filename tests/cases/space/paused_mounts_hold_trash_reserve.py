"""The trash counts the grants of paused mounts as its reserve, so a writer finds no space although
most of the array is free. After 20 s, that shortage ends the hold on their fences (R9).
"""

import os

from case_setup import IS_CONTROL, MIB, assert_correct, create_cluster, run_and_exit
from fault_cluster import get_mount_names

PAUSED_COUNT = 3
FILE_COUNT = 40
DATA = os.urandom(8 * MIB)


def run_case():
    """--control disables the trash."""
    with create_cluster() as cluster:
        cluster.has_trash = not IS_CONTROL
        cluster.start(mounts=PAUSED_COUNT + 1, size="256M", arena_size="4M", block_servers=8)
        *idle_paths, writer_path = cluster.get_mount_paths()
        # Striping gives each mount one grant per block server.
        for index, path in enumerate(idle_paths):
            (path / f"small-{index}").write_bytes(DATA[:2 * MIB])
        paused_names = get_mount_names(range(PAUSED_COUNT))
        with cluster.pause_processes(*paused_names):
            for index in range(FILE_COUNT):
                (writer_path / f"frame-{index}").write_bytes(DATA)
                (writer_path / f"frame-{index}").unlink()
            fences = cluster.get_fences()
        for index in range(PAUSED_COUNT):
            cluster.wait_until_writable(index)
        print(f"fence_count={len(fences)}")
        assert_correct(not fences)


if __name__ == "__main__":
    run_and_exit(run_case)
