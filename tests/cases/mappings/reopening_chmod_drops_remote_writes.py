"""A loop of open, fchmod and close on A makes B drop accepted writes in a stall (PG4, R11, G3).

Each last close forgets the time of the next try for the page lease. The tries then keep one
position in the leader's queue, until it is old enough to revoke B's write lease. A loads no page.
"""

import os
import time

from case_calls import read_file, try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

TIMEOUT_SECONDS = 30


def run_case():
    """--control keeps another descriptor open on A."""
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        cluster.set_timers(operation_timeout=f"{TIMEOUT_SECONDS}s")
        network = cluster.insert_proxies([1])
        path, remote_path = (mount / "log" for mount in cluster.get_mount_paths())
        remote_path.write_bytes(b"first ")
        writer = os.open(remote_path, os.O_WRONLY | os.O_APPEND)
        if IS_CONTROL:
            os.open(path, os.O_RDONLY)
        network.array.set_policy(HOLD)
        os.write(writer, b"second")
        end_time = time.monotonic() + TIMEOUT_SECONDS + 5
        while time.monotonic() < end_time:
            with open(path, "r+b", buffering=0) as file:
                os.fchmod(file.fileno(), 0o644)
            time.sleep(0.1)
        network.array.set_policy(FORWARD)
        outcome = try_call(os.close, writer)
        print(f"close: {outcome}, data={read_file(path)}")
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
