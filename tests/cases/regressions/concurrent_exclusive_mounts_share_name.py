"""Two `mount --exclusive` commands that start together both take the same name."""

import signal

from case_setup import run_and_exit, start_cluster
from harness import ARENAFS, list_mount_points, wait_until


def run_case() -> bool:
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        paths = [cluster.directory / "exclusive" / name for name in ("first", "second")]
        for path in paths:
            path.mkdir(parents=True)
        processes = [cluster.start_child(ARENAFS, "mount", "--exclusive", "--name", "mount-0",
                                         "--config", cluster.config_path, path) for path in paths]
        wait_until(lambda: all(process.poll() is not None or list_mount_points(path)
                               for process, path in zip(processes, paths)),
                   "each command mounted or exited")
        return sum(process.poll() is None for process in processes) != 1


if __name__ == "__main__":
    run_and_exit(run_case)
