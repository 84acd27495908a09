"""With `--restart`, if the old daemon is killed while its successor loads the state, the successor
takes the aborted connection and unmounts it, and the supervisor exits. The volume stays unmounted,
and jobs write to the local directory below it (TK4, TK6, TK7).
"""

import os
import signal

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_takeovers import pause_successor_at_state
from harness import list_mount_points, wait_until
from takeovers import list_child_ids

OPEN_BUG = "G4"
ROUND_COUNT = 6


# --control kills the daemon without a takeover.
def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        path = cluster.get_mount_path(0)
        (path / "marker").touch()
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        with open(cluster.directory / "log/mount-0.log", "a") as log:
            supervisor = cluster.start_child(
                ARENAFS, "mount", "--restart", "--exclusive", "--name", "mount-0", "--config",
                cluster.config_path, path, stderr=log)
        wait_until(lambda: os.path.exists(path / "marker"), "the volume is mounted")
        # The successor has to unmount within the supervisor's delay before a restart.
        for _ in range(ROUND_COUNT):
            wait_until(lambda: len(list_child_ids(supervisor.pid)) == 1, "one daemon runs")
            daemon_id, = list_child_ids(supervisor.pid)
            successor_id = None if IS_CONTROL else pause_successor_at_state(cluster, path)
            os.kill(daemon_id, signal.SIGKILL)
            if successor_id:
                os.kill(successor_id, signal.SIGCONT)
            wait_until(lambda: supervisor.poll() is not None
                       or (daemon_id not in list_child_ids(supervisor.pid)
                           and os.path.exists(path / "marker")),
                       "the supervisor has exited or mounted again")
            print(f"exit_code={supervisor.poll()} mount_points={list_mount_points(path)}")
            assert_correct(os.path.exists(path / "marker"))
        supervisor.terminate()
        supervisor.wait(150)


if __name__ == "__main__":
    run_and_exit(run_case)
