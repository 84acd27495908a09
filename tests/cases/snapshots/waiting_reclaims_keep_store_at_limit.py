"""At the metadata limit, deleting files that no snapshot contains frees nothing, for ever, while
1,024 deleted files of a snapshot wait for their reclaim (ML2, sizing.md's remedy).

LeaderTerm::run_reclaim() always proposes the oldest 1,024 inodes, and apply_reclaim() refuses each.
--control has fewer such files.
"""

import os
import resource
import time

from case_calls import try_call
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from case_small_replicas import restart_with_memory_limit
from harness import TIMEOUT_SECONDS

FILE_COUNT = 900 if IS_CONTROL else 1100


def fill_metadata(directory):
    directory.mkdir()
    for index in range(10_000):
        if try_call((path := directory / str(index)).touch) != "ok":
            return
        for name in "abc":
            try_call(os.setxattr, path, f"user.{name}", bytes(64 * KIB))
    raise AssertionError("the state has not reached its limit")


def run_case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        restart_with_memory_limit(cluster)
        cluster.disable_trash()
        root = cluster.get_mount_path(0)
        (root / "shot").mkdir()
        paths = [root / "shot" / str(index) for index in range(FILE_COUNT)]
        for path in paths:
            path.write_bytes(b"frame")
        cluster.run_command("snapshot", "create", "/shot", "daily")
        files = [path.open("rb") for path in paths]
        for path in paths:
            path.unlink()
        with open(root / "sparse", "wb", buffering=0) as sparse_file:
            fill_metadata(root / "scratch")
            # Commits continue above the limit. The removal of the names alone must not reach it.
            for index in range(8000):
                os.pwrite(sparse_file.fileno(), b"x", index * 8 * KIB)
        for file in files:
            file.close()
        time.sleep(4)

        for path in [root / "sparse", *(root / "scratch").iterdir()]:
            path.unlink()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (outcome := try_call((root / "new").touch)) != "ok" and time.monotonic() < deadline:
            time.sleep(0.5)
        print(f"creation after the deletion of 99% of the metadata: {outcome}")
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
