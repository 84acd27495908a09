"""While A's daemon is stopped, the owner that B has set gets EPERM from fchmod on A.

The control leaves out the pause.
"""

import errno
import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from system_calls import UNPRIVILEGED_ID

OPEN_BUG = "N17"


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        path_a, path_b = (path / "frame" for path in cluster.get_mount_paths())
        path_b.touch()
        agent = FileAgent(cluster)
        descriptor = agent.run_call("open", path_a, os.O_RDONLY)
        agent.run_call("setuid", UNPRIVILEGED_ID)
        # The mount takes a cache lease for the open file.
        time.sleep(1)
        with cluster.pause_processes(*([] if IS_CONTROL else ["mount-0"])):
            os.chown(path_b, UNPRIVILEGED_ID, -1)
            agent.start_call("fchmod", descriptor, 0o600)
            time.sleep(0.5)
        error_number = agent.wait_for_outcome().error_number
        print(f"error_number={error_number}")
        assert_correct(error_number != errno.EPERM)


if __name__ == "__main__":
    run_and_exit(run_case)
