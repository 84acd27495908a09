"""After one chmod on B, each hidden ftruncate on A that follows a write of B waits for 100 ms,
and root's futimens after it gives ESTALE (D1). The control leaves the chmod out.
"""

import os

from case_calls import try_call, write_file
from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster


def run_case() -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        restart_mount_with_prefix(cluster, "unshare", "--pid", "--fork", "--kill-child")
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
    return set(outcomes) != {"ok"}


if __name__ == "__main__":
    run_and_exit(run_case)
