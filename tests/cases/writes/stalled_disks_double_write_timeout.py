"""The disks of seven of eight block servers stall, and the servers still answer probes. A write
tries them in turn, with timeouts of 3, 6, 12, 24 and 48 s, so `close` gives EIO although the eighth
works (K11: mounts write elsewhere after 3 s).

--control pauses the same servers instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N452"
MOUNT_COUNT = 4
FILE_COUNT = 3


def write_frames(directory: Path) -> bool:
    for index in range(FILE_COUNT):
        path = directory / f"frame-{directory.name}-{index}"
        start_time = time.monotonic()
        outcome = try_call(write_file, path, bytes(64 * KIB))
        print(f"{path.name}: {outcome} after {time.monotonic() - start_time:.0f} s\n", end="")
        if outcome != "ok":
            return False
    return True


def run_case() -> None:
    with start_cluster(mounts=MOUNT_COUNT, size="4G", block_servers=8, paths=1) as cluster:
        names = cluster.get_names("block-")[:-1]
        cluster.enable_disk_stalls(*names)
        fault = (cluster.pause_processes(*names) if IS_CONTROL
                 else cluster.stall_disks(*names, is_call_required=False))
        with fault, ThreadPoolExecutor(MOUNT_COUNT) as executor:
            results = list(executor.map(write_frames, cluster.get_mount_paths()))
        assert_correct(all(results))


if __name__ == "__main__":
    run_and_exit(run_case)
