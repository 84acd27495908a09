"""After the EINTR of container_write_gives_eintr, close and unlock wait for the write's retry.

That wait is a third of membership_lease. The control leaves the daemon in the caller's namespace.
"""

import fcntl
import os
import time

from case_calls import libc, write_file
from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster

LEASE_SECONDS = 45


def run_case() -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        cluster.add_config_table("timers", membership_lease=f"{LEASE_SECONDS}s")
        if not IS_CONTROL:
            restart_mount_with_prefix(cluster, "unshare", "--pid", "--fork", "--kill-child")
        a, b = cluster.get_mount_paths()
        for call_name in ("close", "unlock"):
            descriptor = os.open(a / call_name, os.O_WRONLY | os.O_CREAT)
            if call_name == "unlock":
                fcntl.lockf(descriptor, fcntl.LOCK_EX)
            write_file(b / call_name, bytes(100))
            result = libc.write(descriptor, b"header", 6)
            start_time = time.monotonic()
            if call_name == "unlock":
                fcntl.lockf(descriptor, fcntl.LOCK_UN)
            os.close(descriptor)
            seconds = time.monotonic() - start_time
            print(f"write: {result}; {call_name}: {seconds:.2f} s")
            if seconds >= LEASE_SECONDS / 4:
                return True
    return False


if __name__ == "__main__":
    run_and_exit(run_case)
