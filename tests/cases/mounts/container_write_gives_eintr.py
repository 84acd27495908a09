"""With the daemon in its own PID namespace, a write at a file's former end gives EINTR (D1).

The control leaves the daemon in the caller's namespace.
"""

import os

from case_calls import libc, write_file
from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster


def run_case() -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        if not IS_CONTROL:
            restart_mount_with_prefix(cluster, "unshare", "--pid", "--fork", "--kill-child")
        a, b = cluster.get_mount_paths()
        descriptor = os.open(a / "file", os.O_WRONLY | os.O_CREAT)
        write_file(b / "file", bytes(100))
        # os.write() would repeat the call.
        result = libc.write(descriptor, b"header", 6)
        os.close(descriptor)
    print(f"write: {result}")
    return bool(result != 6)


if __name__ == "__main__":
    run_and_exit(run_case)
