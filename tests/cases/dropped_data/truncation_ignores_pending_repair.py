"""An append repairs a file that lacks dropped data, but a truncation before its commit gives EIO.

--control has no fence.
"""

import os

from case_setup import assert_correct, run_and_exit, start_cluster
from scenarios.dropped_overwrites import drop_part
from scenarios.later_writes import PART_SIZE, fails_with_eio


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        path = cluster.get_mount_path(0) / "file"
        path.write_bytes(bytes(2 * PART_SIZE))
        drop_part(cluster, network, mount_index=0, part_index=0)
        with open(path, "ab", 0) as file:
            file.write(b"record")
            assert_correct(not fails_with_eio(os.ftruncate, file.fileno(), PART_SIZE))


if __name__ == "__main__":
    run_and_exit(run_case)
