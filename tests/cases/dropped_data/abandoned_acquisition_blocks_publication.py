"""A write fails while its request for the write lease waits in a stalled store. The store applies
that request later, and the mount, which is not fenced, never releases the lease. After a crash at
any later time, the complete and closed file cannot replace another one.

--control starts no write during the stall.
"""

import os
import time

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from scenarios.dropped_overwrites import can_replace_frame

IDLE_SECONDS = 10


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        path, other_path = (mount / "output" for mount in cluster.get_mount_paths())
        job = FileAgent(cluster)
        descriptor = job.create_file(path, "first", KIB)
        leader = cluster.get_leader()
        followers = [name for name in cluster.get_names("metadata-") if name != leader]
        cluster.pause(*followers)
        if IS_CONTROL:
            time.sleep(6)
        else:
            assert job.try_call("write_data", descriptor, "refused", 1).error_number != 0
        cluster.resume(*followers)
        cluster.wait_until_writable(0)
        job.try_call("close", descriptor)
        time.sleep(IDLE_SECONDS)
        assert not cluster.get_fences()
        print(cluster.run_command("info", "/output", check=False).stdout)
        cluster.kill("mount-0")
        assert os.stat(other_path).st_size == KIB
        assert_correct(can_replace_frame(other_path))


if __name__ == "__main__":
    run_and_exit(run_case)
