"""A run of `sync` that was paused until its fence removes complete files when it resumes, although
its repetition has verified them and exited with 0 (P1, SY7, and sync.md's "Each removes only
incomplete copies").

The store has applied the last mutation of each such file, but the run gets kFenced for it.
EntryCopier::create_copy() then calls remove_copy(), which joins again and removes the name, because
it still has the expected inode.
"""

import os
import signal

from case_setup import (ARENAFS, IS_CONTROL, KIB, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        run_and_print, start_cluster)
from harness import wait_until

FILE_COUNT = 3000


def count_live_runs(cluster):
    return sum(member["name"].startswith("sync-") and member["state"] not in ("fenced", "left")
               for member in cluster.get_status()["members"])


# --control kills the first run instead of resuming it.
def run_case():
    with start_cluster(mounts=1, size="512M", paths=2) as cluster:
        source, destination = cluster.directory / "source", cluster.get_mount_path(0) / "show"
        source.mkdir()
        destination.mkdir()
        for index in range(FILE_COUNT):
            (source / f"frame-{index}").write_bytes(os.urandom(4 * KIB))
        first = cluster.start_child(ARENAFS, "sync", source, "/show", "--config",
                                    cluster.config_path)
        while len(os.listdir(destination)) < FILE_COUNT / 3 and first.poll() is None:
            pass
        first.send_signal(signal.SIGSTOP)
        if first.poll() is not None:
            raise SystemExit(TRIGGER_NOT_REACHED)
        wait_until(lambda: count_live_runs(cluster) == 0, "the paused run is fenced")
        run_and_print(cluster, "sync", source, "/show", "--verify", check=True)
        assert set(os.listdir(destination)) == set(os.listdir(source))

        first.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        exit_code = first.wait(150)
        missing_names = set(os.listdir(source)) - set(os.listdir(destination))
        print(f"exit_code={exit_code}; {len(missing_names)} verified files are missing")
        assert_correct(not missing_names)


if __name__ == "__main__":
    run_and_exit(run_case)
