"""After an outage has failed the truncation of a fragmented file, its mount keeps a write lease
unknown to it. The remaining steps never run, so `trash restore` always refuses the entry.

--control has no outage.
"""

import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from harness import TIMEOUT_SECONDS, wait_until
from tcp_proxy import FORWARD, HOLD, Direction, Policy

# The truncation takes three commands.
SLICE_COUNT = 66_000


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "1h")
        network = cluster.insert_proxies([0])
        path = cluster.get_mount_path(0) / "database"
        with open(path, "wb", 0) as file:
            for index in range(SLICE_COUNT):
                os.pwrite(file.fileno(), b"x", 2 * index + 1)
        job = FileAgent(cluster)
        descriptor = job.run_call("open", path, os.O_WRONLY)
        if IS_CONTROL:
            job.run_call("ftruncate", descriptor, 0)
        else:
            network.store.set_policy(Policy(delay_seconds=0.5), Direction.REPLIES)
            job.start_call("ftruncate", descriptor, 0)
            wait_until(lambda: cluster.run_json_command("trash", "list", "/")["entries"],
                       "the first step was applied")
            network.store.set_policy(HOLD)
            with cluster.pause_processes(*cluster.get_names("metadata-")):
                job.wait_for_outcome()
                network.store.set_policy(FORWARD)
            cluster.wait_until_writable(0)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while cluster.run_command("trash", "restore", "/database", "--replace",
                                  check=False).returncode != 0:
            assert_correct(time.monotonic() < deadline)
            time.sleep(0.5)
        assert_correct(path.read_bytes() == b"\0x" * SLICE_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
