"""A request for a lock whose holder has closed its file."""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import start_cluster
from tcp_proxy import Policy


def is_lock_refused(stall_seconds: float, must_unlock: bool = False) -> bool:
    """The store commits nothing for `stall_seconds` from the close."""
    with start_cluster(mounts=2, size="64M") as cluster, ThreadPoolExecutor(1) as executor:
        stalled_names = cluster.get_names("metadata-") if stall_seconds else []
        if stalled_names:
            cluster.enable_disk_stalls(*stalled_names)
        network = cluster.insert_proxies([0])
        a, b = cluster.get_mount_paths()
        (a / "lock").touch()
        holder = os.open(a / "lock", os.O_RDONLY)
        fcntl.flock(holder, fcntl.LOCK_EX)
        with open(b / "lock") as file:
            network.store.set_policy(Policy(delay_seconds=0.2))
            if must_unlock:
                fcntl.flock(holder, fcntl.LOCK_UN)
            with cluster.stall_disks(*stalled_names):
                os.close(holder)
                attempt = executor.submit(try_call, fcntl.flock, file,
                                          fcntl.LOCK_EX | fcntl.LOCK_NB)
                time.sleep(stall_seconds)
            outcome = attempt.result()
    print(f"flock: {outcome}")
    return bool(outcome != "ok")
