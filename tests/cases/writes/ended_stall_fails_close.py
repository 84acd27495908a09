"""The disks of three of four block servers stall and recover. Then another set of three stalls. A
mount still took the recovered server for slow, so it waited up to 30 s for each stalled one, and
`close` gave EIO (K11: mounts write elsewhere after 3 s).

--control leaves out the first stall.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

MOUNT_COUNT = 4


def write_frames(directory: Path) -> bool:
    return all(try_call(write_file, directory / f"frame-{directory.name}-{index}", bytes(16 * MIB))
               == "ok" for index in range(2))


def run_case() -> None:
    with (start_cluster(mounts=MOUNT_COUNT, size="2G", block_servers=4, paths=1) as cluster,
          ThreadPoolExecutor(MOUNT_COUNT) as executor):
        names = cluster.get_names("block-")
        cluster.enable_disk_stalls(*names)
        with cluster.stall_disks(*([] if IS_CONTROL else names[1:])):
            assert all(list(executor.map(write_frames, cluster.get_mount_paths())))
            time.sleep(12)
        time.sleep(5)
        with cluster.stall_disks(*names[:-1], is_call_required=False):
            results = list(executor.map(write_frames, cluster.get_mount_paths()))
        print(f"{results=}")
        assert_correct(all(results))


if __name__ == "__main__":
    run_and_exit(run_case)
