"""The metadata outgrows the memory of the replicas, which then all abort."""

import errno
import os
import signal

from case_calls import try_call
from case_setup import MIB, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from scenarios.full_store import MEMORY_LIMIT, fill_store, restart_replicas


def run_case() -> None:
    with start_cluster(mounts=1, metadata_servers=1, size="64M") as cluster:
        cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        mount = cluster.get_mount_path(0)
        restart_replicas(cluster, MEMORY_LIMIT)
        descriptor = os.open(mount / "frame", os.O_WRONLY | os.O_CREAT)
        error_number = fill_store(mount)
        print(f"the first error is {errno.errorcode.get(error_number)}")
        assert_correct(error_number == errno.ENOSPC)
        os.write(descriptor, b"data")
        os.close(descriptor)

        # The stored state is now above the limit.
        restart_replicas(cluster, MEMORY_LIMIT - 16 * MIB)
        assert_correct(try_call(os.mkdir, mount / "new") == os.strerror(errno.ENOSPC))
        for index in range(100):
            (mount / str(index)).rmdir()
        wait_until(lambda: try_call(os.mkdir, mount / "new") == "ok", "mkdir succeeded")
        assert_correct((mount / "frame").read_bytes() == b"data")


if __name__ == "__main__":
    run_and_exit(run_case)
