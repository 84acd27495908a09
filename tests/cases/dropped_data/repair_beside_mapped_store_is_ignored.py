"""A write of the dropped range does not repair the file if its commit also has a page of a mapping,
so `rename` still gives EIO.

--control has no fence.
"""

import os

from case_setup import assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from scenarios.dropped_overwrites import can_replace_frame, drop_part
from scenarios.later_writes import PART_SIZE


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        path = cluster.get_mount_path(0) / "file"
        path.write_bytes(bytes(2 * PART_SIZE))
        drop_part(cluster, network, mount_index=0, part_index=1)
        job = FileAgent(cluster)
        descriptor = job.run_call("open", path, os.O_RDWR)
        job.run_call("map_file", descriptor, PART_SIZE)
        job.run_call("write_mapping", descriptor, "stored")
        job.run_call("lseek", descriptor, PART_SIZE, os.SEEK_SET)
        job.run_call("write_data", descriptor, "repaired", PART_SIZE)
        job.run_call("sync_and_unmap_file", descriptor)
        job.run_call("close", descriptor)
        assert_correct(can_replace_frame(path))


if __name__ == "__main__":
    run_and_exit(run_case)
