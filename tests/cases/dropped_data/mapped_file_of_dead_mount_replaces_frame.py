"""A mount dies with stores to a mapping of an existing file. Another mount renames that file over a
good one.

--control writes the stores back first.
"""

import os

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent, generate_data
from scenarios.dropped_overwrites import can_replace_frame

OPEN_BUG = "J8"
SIZE = 8 * KIB


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        path, other_path = (mount / "file" for mount in cluster.get_mount_paths())
        path.write_bytes(bytes(SIZE))
        job = FileAgent(cluster)
        descriptor = job.run_call("open", path, os.O_RDWR)
        job.run_call("map_file", descriptor, SIZE)
        job.run_call("write_mapping", descriptor, "stored")
        if IS_CONTROL:
            job.run_call("sync_and_unmap_file", descriptor)
        cluster.kill("mount-0")
        assert_correct(not can_replace_frame(other_path) or
                       other_path.with_name("frame").read_bytes() == generate_data("stored", SIZE))


if __name__ == "__main__":
    run_and_exit(run_case)
