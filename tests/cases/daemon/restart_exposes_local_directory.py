"""After a crash of a daemon with `--restart`, a job that retries its output writes files to the
local directory below the mount point. `fsync` and `close` succeed, and no mount has these files.

Mount::serve_requests() detaches the dead mount before it creates the new one. Promises P1 and TK7
("jobs do not write to the local disk").
"""

import contextlib
import itertools
import multiprocessing
import os
import signal

from case_calls import try_call
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import list_mount_points, wait_until
from takeovers import list_child_ids

OPEN_BUG = "G4"
CRASH_COUNT = 5


def write_frames(directory, stop_event, sender):
    """Sends the names of the files whose `fsync` and `close` succeeded."""
    names = []
    for index in itertools.count():
        if stop_event.wait(0.001):
            break
        with contextlib.suppress(OSError):
            os.makedirs(directory, exist_ok=True)
            with open(directory / f"frame-{index}", "wb", 0) as file:
                file.write(b"pixels")
                os.fsync(file.fileno())
            names.append(f"frame-{index}")
    sender.send(names)


# --control does not kill the daemon.
def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        path, other_path = cluster.get_mount_paths()
        (other_path / "marker").touch()
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        supervisor = cluster.start_child(ARENAFS, "mount", "--restart", "--exclusive", "--name",
                                         "mount-0", "--config", cluster.config_path, path)

        def is_served():
            return try_call((path / "marker").read_bytes) == "ok"

        wait_until(is_served, "the volume is mounted")
        stop_event, (receiver, sender) = multiprocessing.Event(), multiprocessing.Pipe()
        job = multiprocessing.Process(target=write_frames, args=(path / "shot", stop_event, sender),
                                      daemon=True)
        job.start()
        try:
            wait_until((other_path / "shot/frame-3").exists, "the job has written frames")
            for _ in range(0 if IS_CONTROL else CRASH_COUNT):
                generation = cluster.get_member("mount-0")["generation"]
                os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
                wait_until(lambda: cluster.get_member("mount-0")["generation"] > generation
                           and is_served(), "the volume is mounted again")
        finally:
            stop_event.set()
            names = receiver.recv()
            supervisor.terminate()
            supervisor.wait(150)
        assert not list_mount_points(path)
        missing_names = set(names) - set(os.listdir(other_path / "shot"))
        print(f"{len(missing_names)} of {len(names)} synced files are missing; the local directory "
              f"has {len(list(path.glob('shot/*')))} files")
        assert_correct(not missing_names)


if __name__ == "__main__":
    run_and_exit(run_case)
