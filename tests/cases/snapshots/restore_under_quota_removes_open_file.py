"""Under a quota with room for one version, `snapshot restore` removes each file that a reader has
open, and then cannot create it. The tree has neither version, and a repetition and the undo fail.

replace_file() in src/client/tree_restore.cc assumes that the removal returns the bytes, but an
unlinked open file keeps its room until the last close (Q4). 0.6.0 failed and kept the file. Promise
SN10: each file is written by a rename, and before-restore-TIME undoes the restore.
"""

import contextlib
import os

from case_setup import (IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)

FILE_NAMES = [f"frame-{index}" for index in range(4)]


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster, contextlib.ExitStack() as stack:
        show, viewer_show = (path / "show" for path in cluster.get_mount_paths())
        show.mkdir()
        for name in FILE_NAMES:
            (show / name).write_bytes(os.urandom(2 * MIB))
        cluster.run_command("snapshot", "create", "/show", "daily")
        for name in FILE_NAMES:
            (show / name).write_bytes(os.urandom(2 * MIB))
        cluster.run_command("quota", "set", "/show", "--bytes", "9MiB")
        for name in [] if IS_CONTROL else FILE_NAMES:
            stack.enter_context(open(viewer_show / name, "rb"))
        run_and_print(cluster, "snapshot", "restore", "/show", "daily")
        names = sorted(os.listdir(show))
        print(f"after the restore: {names}, expected {FILE_NAMES}")
        undo_name = cluster.run_json_command("snapshot", "list")["snapshots"][-1]["name"]
        run_and_print(cluster, "snapshot", "restore", "/show", undo_name)
        print(f"after the undo: {sorted(os.listdir(show))}")
        assert_correct(names == FILE_NAMES)


if __name__ == "__main__":
    run_and_exit(run_case)
