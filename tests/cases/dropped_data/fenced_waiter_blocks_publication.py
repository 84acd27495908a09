"""A mount is paused while its write waits for the write lease, and the leader grants that lease.
The mount is fenced and rejoins. It has accepted no byte and reports nothing, so the other mount's
complete and closed file can never replace another one.

--control starts no write on the paused mount.
"""

import os
import time

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from scenarios.dropped_overwrites import can_replace_frame
from tcp_proxy import FORWARD, HOLD

REPORT_TIMEOUT_SECONDS = 10


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        path, other_path = (mount / "output" for mount in cluster.get_mount_paths())
        writer, waiter = FileAgent(cluster), FileAgent(cluster)
        # Acquires a grant.
        waiter.run_call("close", waiter.create_file(other_path.with_name("other"), "other", KIB))
        descriptor = writer.create_file(path, "first", KIB)
        other_descriptor = waiter.run_call("open", other_path, os.O_WRONLY)
        # Only keeps the lease until the waiter is paused.
        network.array.set_policy(HOLD)
        writer.run_call("write_data", descriptor, "second", KIB)
        if not IS_CONTROL:
            waiter.start_call("write_data", other_descriptor, "refused", 1)
        time.sleep(0.5)
        with cluster.pause_processes("mount-1"):
            network.array.set_policy(FORWARD)
            writer.run_call("close", descriptor)
            cluster.wait_for_confirmed_fences(["mount-1"])
        if not IS_CONTROL:
            assert waiter.wait_for_outcome().error_number != 0
        waiter.try_call("close", other_descriptor)
        cluster.wait_until_writable(1)
        assert path.stat().st_size == 2 * KIB
        deadline = time.monotonic() + REPORT_TIMEOUT_SECONDS
        while not can_replace_frame(path):
            assert_correct(time.monotonic() < deadline)
            time.sleep(0.5)


if __name__ == "__main__":
    run_and_exit(run_case)
