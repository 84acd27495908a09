"""While small files are replaced in a directory with a shorter trash policy, the older entries of
other directories are never purged. A write on a volume that `df` shows as mostly free then stalls
for as long as the replacements continue (TR7, and space.md's "A full array").

The newest entries of the shorter policy expire first. One of them always awaits its reclaim, at
which select_first_entries() in src/metadata/trash/purge_planner.cc returns.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

REPLACEMENT_COUNT = 150
INTERVAL_SECONDS = 0.2


def replace_files(directory, write):
    for index in range(REPLACEMENT_COUNT):
        if write.done():
            return
        os.rename(directory / f"new-{index}", directory / "status")
        time.sleep(INTERVAL_SECONDS)


def write_frame(path):
    time.sleep(1)
    start_time = time.monotonic()
    return try_call(path.write_bytes, os.urandom(128 * MIB)), time.monotonic() - start_time


# --control gives both directories the same policy.
def run_case():
    with start_cluster(mounts=2, size="256M", arena_size="4M", paths=2) as cluster:
        mount_path = cluster.get_mount_path(0)
        scratch = mount_path / "scratch"
        scratch.mkdir()
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        cluster.run_command("trash", "set", "/scratch", "--keep", "24h" if IS_CONTROL else "1h")
        for index in range(REPLACEMENT_COUNT):
            (scratch / f"new-{index}").write_text("running")
        for index in range(50):
            (mount_path / f"old-{index}").write_bytes(os.urandom(4 * MIB))
            (mount_path / f"old-{index}").unlink()
        time.sleep(1)

        with ThreadPoolExecutor(1) as pool:
            write = pool.submit(write_frame, cluster.get_mount_path(1) / "frame")
            replace_files(scratch, write)
            status = cluster.get_status()
        outcome, seconds = write.result()
        print(f"outcome={outcome} seconds={seconds:.1f}", *(
            f"{key}={status[key]}" for key in ("free_bytes", "trash_bytes")))
        assert_correct(outcome == "ok" and seconds < 20)


if __name__ == "__main__":
    run_and_exit(run_case)
