"""While any directory has a snapshot, one truncation of a fragmented file with hard links in many
directories stops every replica for tens of seconds. Calls on all mounts give EIO meanwhile.

The observer of the slice table calls list_covering_snapshots() for each erased slice, and that
walks the directories of all links. One command therefore costs slices times directories, also if
the snapshot does not contain the file. It needs no privilege. Promises R23 and P5 (I/O is refused
although every replica runs).
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G18"
SLICE_COUNT = 30000
DIRECTORY_COUNT = 3000


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster, ThreadPoolExecutor() as pool:
        mount_path, other_mount_path = cluster.get_mount_paths()
        with open(mount_path / "cache", "wb", 0) as file:
            for index in range(SLICE_COUNT):
                os.pwrite(file.fileno(), b"x" * 512, index * 4096)
        for index in range(DIRECTORY_COUNT):
            (mount_path / f"shot-{index}").mkdir()
            os.link(mount_path / "cache", mount_path / f"shot-{index}/cache")
        (mount_path / "unrelated").mkdir()
        if not IS_CONTROL:
            cluster.run_command("snapshot", "create", "/unrelated", "daily")

        start_time = time.monotonic()
        truncation = pool.submit(try_call, os.truncate, mount_path / "cache", 0)
        outcomes = []
        while not truncation.done():
            outcomes.append(try_call(os.utime, other_mount_path / "unrelated"))
            time.sleep(0.05)
        cluster.wait_until_writable(1)
        errors = set(outcomes) - {"ok"}
        print(f"truncation: {truncation.result()}, errors on the other mount: {errors}, "
              f"which worked again after {time.monotonic() - start_time:.1f} s")
        assert_correct(truncation.result() == "ok" and not errors)


if __name__ == "__main__":
    run_and_exit(run_case)
