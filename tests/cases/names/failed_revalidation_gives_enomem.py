"""Before Linux 7.3, stat of a recently used name gives ENOMEM instead of EIO in a store outage.

The daemons behave as on such a kernel. The control uses a name that the kernel does not have.
"""

import errno
import os
import time

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "N318"


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=2, size="64M", metadata_servers=1) as cluster:
        path_a, path_b = (path / "frame" for path in cluster.get_mount_paths())
        path_b.touch()
        if not IS_CONTROL:
            path_a.stat()
        # A caches the attributes of the root, but not of the file, which B changes.
        time.sleep(1.5)
        os.utime(path_b)
        for _ in range(10):
            path_a.parent.stat()
            time.sleep(0.01)
        with cluster.pause_processes("metadata-0"):
            outcome = try_call(path_a.stat)
        print(f"outcome={outcome}")
        assert_correct(outcome == os.strerror(errno.EIO))


if __name__ == "__main__":
    run_and_exit(run_case)
