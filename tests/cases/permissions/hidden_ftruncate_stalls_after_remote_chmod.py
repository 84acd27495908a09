"""After a chmod on B, root's futimens in a container gives ESTALE if it follows an ftruncate. The
control leaves the chmod out.
"""

import os

from case_calls import try_call, write_file
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        a, b = (mount / "render.log" for mount in cluster.get_mount_paths())
        write_file(b, b"")
        os.chown(b, 5, 5)
        b.chmod(0o666)
        descriptor = os.open(a, os.O_WRONLY)
        if not IS_CONTROL:
            b.chmod(0o644)
        for _ in range(10):
            write_file(b, b"record of B")
            os.ftruncate(descriptor, 0)
        outcomes = [try_call(os.utime, descriptor) for _ in range(3)]
        os.close(descriptor)
    print(f"{outcomes=}")
    assert_correct(set(outcomes) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
