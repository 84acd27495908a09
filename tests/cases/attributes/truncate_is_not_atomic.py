"""Another mount sees sizes that nobody set while a file of 70,000 slices is truncated to zero (P2).
"""

import os
import threading

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster:
        a, b = cluster.get_mount_paths()
        slice_count = 30_000 if IS_CONTROL else 70_000
        with open(a / "volume", "wb", 0) as file:
            for index in range(slice_count):
                os.pwrite(file.fileno(), b"x", 2 * index)
        with open(b / "volume", "rb", 0) as file:
            old_size = os.fstat(file.fileno()).st_size
            truncation = threading.Timer(0.1, os.truncate, [a / "volume", 0])
            truncation.start()
            sizes = {old_size, 0}
            while truncation.is_alive():
                sizes.add(os.fstat(file.fileno()).st_size)
        print(f"sizes that B saw: {sorted(sizes, reverse=True)}")
        assert_correct(len(sizes) <= 2)


if __name__ == "__main__":
    run_and_exit(run_case)
