"""Behind a slow link, another mount still finds a flock(2) lock after its holder's close."""

import fcntl
import os

from case_setup import IS_CONTROL, run_and_exit, start_cluster
from tcp_proxy import Policy


def run_case() -> bool:
    """The control unlocks before the close."""
    with start_cluster(mounts=2, size="64M") as cluster:
        network = cluster.insert_proxies([0])
        a, b = cluster.get_mount_paths()
        (a / "lock").touch()
        holder = os.open(a / "lock", os.O_RDONLY)
        fcntl.flock(holder, fcntl.LOCK_EX)
        with open(b / "lock") as file:
            network.store.set_policy(Policy(delay_seconds=0.2))
            if IS_CONTROL:
                fcntl.flock(holder, fcntl.LOCK_UN)
            os.close(holder)
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                print("the lock is still held")
                return True
    return False


if __name__ == "__main__":
    run_and_exit(run_case)
