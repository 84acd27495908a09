"""Without `--restart`, SIGTERM during step 3 of a takeover stops the successor before it answers
the FLUSH of the old daemon's marker file. The first process then stays in `execve` with /dev/fuse
open, so it never exits, and calls on open files hang (TK2, E21).
"""

import os
import select
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_takeovers import pause_successor_at_state
from harness import get_process_state, wait_until

OPEN_BUG = "G4"
ROUND_COUNT = 5


# --control sends the signal after the takeover.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        for round_index in range(ROUND_COUNT):
            cluster.start()
            first_id = cluster.get_pid("mount-0")
            first_process = os.pidfd_open(first_id)
            successor_id = pause_successor_at_state(cluster, cluster.get_mount_path(0))
            if IS_CONTROL:
                os.kill(successor_id, signal.SIGCONT)
                wait_until(lambda: cluster.read_log("mount-0").count("has taken") > round_index,
                           "the takeover is complete")
                time.sleep(1)
            os.kill(first_id, signal.SIGTERM)
            if not IS_CONTROL:
                os.kill(successor_id, signal.SIGCONT)
            # The main thread can be a zombie while another thread is in execve.
            has_exited = bool(select.select([first_process], [], [], 30)[0])
            if not has_exited:
                print(f"successor_state={get_process_state(successor_id)}")
                for thread_id in os.listdir(f"/proc/{first_id}/task"):
                    with open(f"/proc/{first_id}/task/{thread_id}/stack") as stack:
                        print(f"thread_id={thread_id}:\n{stack.read()}")
                os.kill(first_id, signal.SIGKILL)
            assert_correct(has_exited)


if __name__ == "__main__":
    run_and_exit(run_case)
