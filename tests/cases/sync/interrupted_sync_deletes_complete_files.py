"""A `sync` hangs, so the administrator repeats it, which succeeds, and then stops the first. The
first removes its incomplete files by name, and so deletes the files that the second has completed
and verified (P1, SY5, SY7).
"""

import os
import signal

from case_setup import (ARENAFS, IS_CONTROL, MIB, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        run_and_print, start_cluster)

OPEN_BUG = "G5"
FILE_COUNT = 16


# --control stops the first command before the second starts.
def run_case():
    with start_cluster(mounts=1, size="1G", paths=2) as cluster:
        source, destination = cluster.directory / "source", cluster.get_mount_path(0) / "show"
        source.mkdir()
        data = os.urandom(8 * MIB)
        for index in range(FILE_COUNT):
            (source / f"frame-{index}").write_bytes(data)
        destination.mkdir()
        first = cluster.start_child(ARENAFS, "sync", source, "/show", "--config",
                                    cluster.config_path)

        def stop_first():
            first.terminate()
            first.send_signal(signal.SIGCONT)
            first.wait(150)

        while not os.listdir(destination):
            assert first.poll() is None
        first.send_signal(signal.SIGSTOP)
        if IS_CONTROL:
            stop_first()
        second = run_and_print(cluster, "sync", source, "/show", "--verify")
        stop_first()

        missing_names = sorted(set(os.listdir(source)) - set(os.listdir(destination)))
        print(f"{len(missing_names)} of {FILE_COUNT} files are missing: {missing_names}")
        assert_correct(second.returncode != 0 or not missing_names)
        if not IS_CONTROL and (first.returncode == 0 or cluster.get_fences()):
            raise SystemExit(TRIGGER_NOT_REACHED)


if __name__ == "__main__":
    run_and_exit(run_case)
