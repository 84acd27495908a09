"""A job syncs each record of its output, and its node dies while the job is idle. Nothing is
dropped. The job resumes on another mount, syncs and closes the file, but the rename over the
previous output gives EIO, because the dead mount had kept its idle write lease.

--control closes the file before the crash.
"""

import os
import time

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent, generate_data
from scenarios.dropped_overwrites import can_replace_frame

IDLE_SECONDS = 10


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        path, other_path = (mount / "output" for mount in cluster.get_mount_paths())
        job = FileAgent(cluster)
        descriptor = job.create_file(path, "first", KIB)
        job.run_call("write_data", descriptor, "second", KIB)
        job.run_call("fsync", descriptor)
        if IS_CONTROL:
            job.run_call("close", descriptor)
        time.sleep(IDLE_SECONDS)
        cluster.kill("mount-0")
        with open(other_path, "r+b", 0) as file:
            file.seek(0, os.SEEK_END)
            file.write(generate_data("third", KIB))
            os.fsync(file.fileno())
        assert other_path.read_bytes() == b"".join(
            generate_data(seed, KIB) for seed in ("first", "second", "third"))
        assert_correct(can_replace_frame(other_path))


if __name__ == "__main__":
    run_and_exit(run_case)
