"""Before Linux 6.5, simultaneous restarts under one private mount expose the local directory (TK7).

Each daemon makes the parent mount shared for its propagation, and then restores it. If another one
restores it first, nothing is propagated, but the dead mount is still detached. The control has a
shared parent.
"""

import os
import signal
import subprocess
from pathlib import Path

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until
from takeovers import is_served, list_child_ids

MOUNT_COUNT = 8
ROUND_COUNT = 5


def run_case() -> None:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=MOUNT_COUNT, size="256M") as cluster:
        (cluster.get_mount_path(0) / "frame").write_text("text")
        names = cluster.get_names("mount")
        cluster.kill(*names, signal_number=signal.SIGTERM)
        subprocess.run(["mount", "--make-rshared" if IS_CONTROL else "--make-rprivate", "/"],
                       check=True)
        paths = [cluster.get_mount_path(index) for index in range(MOUNT_COUNT)]
        supervisors = []
        for index, path in enumerate(paths):
            with open(cluster.directory / f"log/mount-{index}.log", "a") as log:
                supervisors.append(cluster.start_child(
                    ARENAFS, "mount", "--restart", "--name", f"mount-{index}", "--config",
                    cluster.config_path, path, stderr=log))
        wait_until(lambda: all(map(is_served, paths)), "all volumes are mounted")

        def is_local(path: Path) -> bool:
            try:
                return path.stat().st_dev == path.parent.stat().st_dev
            except OSError:
                return False

        for round_index in range(ROUND_COUNT):
            for daemon_id in [list_child_ids(supervisor.pid)[0] for supervisor in supervisors]:
                os.kill(daemon_id, signal.SIGKILL)
            wait_until(lambda: all(is_served(path) or is_local(path) for path in paths),
                       "no dead mount remains")
            local_names = [path.name for path in paths if is_local(path)]
            print(f"round_index={round_index} local_names={local_names}")
            if local_names:
                break
        for supervisor in supervisors:
            supervisor.terminate()
            supervisor.wait(20)
    assert_correct(not local_names)


if __name__ == "__main__":
    run_and_exit(run_case)
