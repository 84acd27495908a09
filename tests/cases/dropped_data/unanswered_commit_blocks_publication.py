"""A mount is fenced after the store has applied its last commit, and before the reply. It reports
the committed bytes as dropped, so the complete file cannot replace another one.

--control holds no reply.
"""

import errno
import os

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from harness import wait_until
from scenarios.dropped_overwrites import can_replace_frame
from tcp_proxy import BLACK_HOLE, FORWARD, Direction


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        path, other_path = (mount / "output" for mount in cluster.get_mount_paths())
        job = FileAgent(cluster)
        descriptor = job.create_file(path, "first", KIB)
        job.run_call("write_data", descriptor, "second", KIB)
        if not IS_CONTROL:
            network.store.set_policy(BLACK_HOLE, Direction.REPLIES)
        wait_until(lambda: os.stat(other_path).st_size == 2 * KIB, "the commit was applied")
        cluster.run_command("fence", "mount-0")
        network.store.set_policy(FORWARD)
        cluster.wait_until_writable(0)
        assert job.try_call("close", descriptor).error_number == errno.EIO
        assert_correct(can_replace_frame(path))


if __name__ == "__main__":
    run_and_exit(run_case)
