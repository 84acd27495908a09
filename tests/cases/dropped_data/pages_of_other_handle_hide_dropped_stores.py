"""A job maps a file, which another mount then writes. A viewer on the job's mount loads the pages,
the job stores to them, and a fence drops those stores. The store ignores the report, so the
incomplete file replaces a good frame, on either mount (DD4).

--control lets the job's own descriptor load the pages.
"""

import os

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent, generate_data
from scenarios.dropped_overwrites import can_replace_frame

FILE_SIZE = 64 * KIB
NAMES = ("local", "remote")


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        root, other_root = cluster.get_mount_paths()
        job, viewer = FileAgent(cluster), FileAgent(cluster)
        null_descriptor = viewer.run_call("open", "/dev/null", os.O_WRONLY)
        descriptors = []
        for name in NAMES:
            descriptors.append(job.create_file(root / name, "first", FILE_SIZE))
            job.run_call("map_file", descriptors[-1], FILE_SIZE)
            with open(other_root / name, "r+b") as file:
                file.write(generate_data("second", FILE_SIZE))
            if not IS_CONTROL:
                source = viewer.run_call("open", root / name, os.O_RDONLY)
                viewer.run_call("sendfile", null_descriptor, source, 0, FILE_SIZE)
            job.run_call("write_mapping", descriptors[-1], "dropped")
        with cluster.pause_processes("mount-0"):
            cluster.wait_for_confirmed_fences(["mount-0"])
        cluster.wait_until_writable(0)
        for descriptor in descriptors:
            assert job.try_call("sync_and_unmap_file", descriptor).error_number != 0
            job.try_call("close", descriptor)
        for name in NAMES:
            assert (other_root / name).read_bytes() == generate_data("second", FILE_SIZE)
        results = [can_replace_frame(root / "local"), can_replace_frame(other_root / "remote")]
        print(f"{results=}")
        assert_correct(not any(results))


if __name__ == "__main__":
    run_and_exit(run_case)
