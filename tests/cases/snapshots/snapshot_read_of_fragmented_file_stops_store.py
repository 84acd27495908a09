"""Programs read the snapshot of a sparse file of 16 MiB that has since got a million writes of one
byte. The leader stalls, is deposed, and so is each successor. It needs no privilege.

SnapshotView::find_slice_start() steps backwards over every later slice within 16 MiB, without the
bound of list_visible_rows(), and again for each page of 4,096 keys. Promises R23 and P5.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import MutationProbe, try_call
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G18"
IS_CPU_HEAVY = True
FILE_SIZE = 16 * MIB
WRITE_STRIDE = 16
READER_COUNT = 16


def read_block(path, offset):
    with open(path, "rb", 0) as file:
        assert len(os.pread(file.fileno(), 4 * KIB, offset)) == 4 * KIB


# --control reads the current version of the file.
def run_case():
    with (start_cluster(mounts=2, size="256M", paths=2) as cluster,
          ThreadPoolExecutor(READER_COUNT) as pool):
        mount_path, other_mount_path = cluster.get_mount_paths()
        with open(mount_path / "index", "wb", 0) as file:
            file.truncate(FILE_SIZE)
            cluster.run_command("snapshot", "create", "/", "daily")
            for offset in range(0, FILE_SIZE, WRITE_STRIDE):
                os.pwrite(file.fileno(), b"x", offset)

        path = mount_path / ("index" if IS_CONTROL else ".snapshots/daily/index")
        initial_term = cluster.get_status()["term"]
        probe = MutationProbe(other_mount_path)
        start_time = time.monotonic()
        outcomes = set(pool.map(
            lambda index: try_call(read_block, path, FILE_SIZE - (index + 1) * 128 * KIB),
            range(READER_COUNT)))
        print(f"reads: {outcomes} after {time.monotonic() - start_time:.1f} s")
        probe.stop_calls()
        cluster.get_leader()
        term = cluster.get_status()["term"]
        print(f"term: {initial_term} -> {term}")
        assert_correct(outcomes == {"ok"} and not probe.error_names and term == initial_term)


if __name__ == "__main__":
    run_and_exit(run_case)
