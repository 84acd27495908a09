"""A node dies just after its job has synced a second record. Nothing is dropped, but a rename of
that file over another one gives EIO.
"""

from case_setup import KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from scenarios.dropped_overwrites import can_replace_frame

OPEN_BUG = "N433"


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        path, other_path = (mount / "output" for mount in cluster.get_mount_paths())
        job = FileAgent(cluster)
        descriptor = job.create_file(path, "first", KIB)
        job.run_call("write_data", descriptor, "second", KIB)
        job.run_call("fsync", descriptor)
        cluster.kill("mount-0")
        assert_correct(can_replace_frame(other_path))


if __name__ == "__main__":
    run_and_exit(run_case)
