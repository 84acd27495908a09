"""A container's ftruncate(0) gives EPERM, repeatedly, after another mount has written the file and
made it set-group-ID. The control uses mode 0775.
"""

import os

from case_calls import read_file, try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        path_a, path_b = (mount / "render.log" for mount in cluster.get_mount_paths())
        descriptor = os.open(path_a, os.O_WRONLY | os.O_CREAT)
        write_file(path_b, b"record of B")
        path_b.chmod(0o775 if IS_CONTROL else 0o2775)
        outcomes = [try_call(os.ftruncate, descriptor, 0) for _ in range(3)]
        os.close(descriptor)
        print(f"{outcomes=} content={read_file(path_b)!r}")
        assert_correct(outcomes == ["ok"] * 3)


if __name__ == "__main__":
    run_and_exit(run_case)
