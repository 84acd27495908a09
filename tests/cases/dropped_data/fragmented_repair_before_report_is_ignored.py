"""Another mount rewrites a dropped range in two interleaved passes, before the affected mount can
report the loss. `rename` then gives EIO.

--control writes fewer pieces.
"""

import os

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from scenarios.dropped_overwrites import can_replace_frame
from tcp_proxy import BLACK_HOLE, FORWARD, HOLD

PIECE_SIZE = MIB // (64 if IS_CONTROL else 512)


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        paths = [mount / "file" for mount in cluster.get_mount_paths()]
        job = FileAgent(cluster)
        descriptor = job.create_file(paths[0], "synced", MIB)
        job.run_call("lseek", descriptor, 0, os.SEEK_SET)
        network.array.set_policy(HOLD)
        job.run_call("write_data", descriptor, "dropped", MIB)
        network.store.set_policy(BLACK_HOLE)
        cluster.run_command("fence", "mount-0")
        with open(paths[1], "r+b", 0) as file:
            for start in (0, PIECE_SIZE):
                for offset in range(start, MIB, 2 * PIECE_SIZE):
                    os.pwrite(file.fileno(), bytes(PIECE_SIZE), offset)
                os.fsync(file.fileno())
        for proxies in (network.array, network.store):
            proxies.set_policy(FORWARD)
        cluster.wait_until_writable(0)
        job.try_call("close", descriptor)
        assert_correct(can_replace_frame(paths[0]))


if __name__ == "__main__":
    run_and_exit(run_case)
