"""After an interrupted `snapshot restore --only SUBPATH`, the repetition reports success but leaves
the ancestors of SUBPATH that the first attempt created with mode 0700, so other users cannot reach
the restored files.

A new directory gets its attributes in the last step. select_paths() includes an ancestor only while
it is not a directory. Promises SN10 ("can be repeated after a failure") and SN11.
"""

import shutil
import signal
import stat

from case_setup import (ARENAFS, IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        run_and_print, start_cluster)

OPEN_BUG = "G15"


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        sequence = cluster.get_mount_path(0) / "show/sequence"
        (sequence / "shot").mkdir(parents=True)
        sequence.chmod(0o2775)
        for index in range(4000):
            (sequence / "shot" / str(index)).touch()
        cluster.run_command("snapshot", "create", "/show", "daily")
        shutil.rmtree(sequence)
        arguments = ("snapshot", "restore", "/show", "daily", "--only", "sequence/shot")
        if not IS_CONTROL:
            restore = cluster.start_child(ARENAFS, *arguments, "--config", cluster.config_path)
            while not sequence.exists() and restore.poll() is None:
                pass
            restore.send_signal(signal.SIGTERM)
            if restore.wait() == 0:
                raise SystemExit(TRIGGER_NOT_REACHED)
        run_and_print(cluster, *arguments, check=True)
        mode = stat.S_IMODE(sequence.stat().st_mode)
        print(f"mode of the ancestor: {mode:o}, expected 2775")
        assert_correct(mode == 0o2775)


if __name__ == "__main__":
    run_and_exit(run_case)
