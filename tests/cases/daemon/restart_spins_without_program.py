"""If `--restart` cannot run the program, as while its package is absent, it repeats the start
without any delay. It takes a whole CPU, and writes thousands of lines per second to the mount's log
(TK6).
"""

import os
import shutil
import signal
import time

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import BUILD_DIRECTORY, wait_until
from takeovers import list_child_ids

OPEN_BUG = "G4"
OBSERVATION_SECONDS = 3
# A delay of 0.1 s after each attempt permits this many.
MAX_ATTEMPT_COUNT = OBSERVATION_SECONDS * 10 + 1


# --control makes each start fail through an invalid configuration instead.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        path, log_path = cluster.get_mount_path(0), cluster.directory / "supervisor.log"
        (path / "marker").touch()
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        (cluster.directory / "bin").mkdir()
        (cluster.directory / "libfuse").symlink_to(BUILD_DIRECTORY.parent / "libfuse")
        program = shutil.copy(ARENAFS, cluster.directory / "bin")
        config_path = cluster.write_config_variant("mount.toml", {})
        with open(log_path, "w") as log:
            supervisor = cluster.start_child(program, "mount", "--restart", "--name", "mount-0",
                                             "--config", config_path, path, stderr=log)
        wait_until(lambda: os.path.exists(path / "marker"), "the volume is mounted")

        os.unlink(config_path if IS_CONTROL else program)
        os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
        time.sleep(OBSERVATION_SECONDS)
        supervisor.terminate()
        supervisor.wait(150)
        attempt_count = log_path.read_text().count("the daemon has ended")
        print(f"attempt_count={attempt_count} log_size={log_path.stat().st_size}")
        assert_correct(attempt_count <= 2 * MAX_ATTEMPT_COUNT)


if __name__ == "__main__":
    run_and_exit(run_case)
