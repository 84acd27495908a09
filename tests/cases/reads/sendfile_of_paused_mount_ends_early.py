"""While A's daemon is stopped, sendfile on A finds the end of the file before B's closed append.

The control leaves out the pause.
"""

import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent

OPEN_BUG = "N17"
RECORD = b"r" * 4096


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        path_a, path_b = (path / "log" for path in cluster.get_mount_paths())
        path_b.write_bytes(RECORD)
        agent = FileAgent(cluster)
        source = agent.run_call("open", path_a, os.O_RDONLY)
        target = agent.run_call("open", cluster.directory / "copy", os.O_WRONLY | os.O_CREAT)
        # The mount takes a cache lease for the open file.
        time.sleep(1)
        with cluster.pause_processes(*([] if IS_CONTROL else ["mount-0"])):
            with open(path_b, "ab") as file:
                file.write(RECORD)
            agent.start_call("sendfile", target, source, len(RECORD), len(RECORD))
            time.sleep(0.5)
        outcome = agent.wait_for_outcome()
        print(outcome)
        assert_correct(outcome.value != 0)


if __name__ == "__main__":
    run_and_exit(run_case)
