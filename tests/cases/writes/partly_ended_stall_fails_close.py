"""The disks of all eight block servers stall, and after 20 s one recovers. A mount that has
tried it takes that stall for a long disk call, and waits as long for the next servers,
so `close` gives EIO although one server works (K11: mounts write elsewhere after 3 s).

--control lets all disks recover.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N452"
STALL_SECONDS = 20


def run_case() -> None:
    with (start_cluster(mounts=4, size="4G", block_servers=8, paths=1) as cluster,
          ThreadPoolExecutor(4) as executor, ExitStack() as lasting_stall):
        names = cluster.get_names("block-")
        cluster.enable_disk_stalls(*names)
        if not IS_CONTROL:
            lasting_stall.enter_context(cluster.stall_disks(*names[1:], is_call_required=False))
        with cluster.stall_disks(*(names if IS_CONTROL else names[:1]), is_call_required=False):
            writes = [executor.submit(try_call, write_file, path / f"frame-{path.name}",
                                      bytes(64 * KIB)) for path in cluster.get_mount_paths()]
            time.sleep(STALL_SECONDS)
        results = [write.result() for write in writes]
        print(f"{results=}")
        assert_correct(set(results) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
