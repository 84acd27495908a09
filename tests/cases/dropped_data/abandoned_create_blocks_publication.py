"""A create fails while it waits in a stalled store, which applies it later with its write lease.
The job repeats the call with success. The mount, which is not fenced, never releases that lease.
After a crash at any later time, the empty and closed file cannot replace another one.

--control starts no create during the stall.
"""

import os
import time
from pathlib import Path

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from scenarios.dropped_overwrites import can_replace_frame

IDLE_SECONDS = 10


def create_marker(path: Path) -> None:
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT))


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        path, other_path = (mount / "marker" for mount in cluster.get_mount_paths())
        assert not path.exists()
        leader = cluster.get_leader()
        followers = [name for name in cluster.get_names("metadata-") if name != leader]
        with cluster.pause_processes(*followers):
            if IS_CONTROL:
                time.sleep(6)
            else:
                assert try_call(create_marker, path) != "ok"
        cluster.wait_until_writable(0)
        create_marker(path)
        time.sleep(IDLE_SECONDS)
        assert not cluster.get_fences()
        cluster.kill("mount-0")
        assert_correct(can_replace_frame(other_path))


if __name__ == "__main__":
    run_and_exit(run_case)
