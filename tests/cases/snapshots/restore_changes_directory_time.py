"""`snapshot restore` of a file that was overwritten in place leaves the current time as the
modification time of its directory, which was equal to the snapshot's before the restore.

The restore creates and renames a name in the directory. finish_directory() runs only for the
directories that the diff lists, and this one had not changed. Promises SN10 and SN11.
"""

import os

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G15"


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        shot = cluster.get_mount_path(0) / "show/shot"
        shot.mkdir(parents=True)
        (shot / "scene").write_text("old")
        os.utime(shot, (1000, 1000))
        cluster.run_command("snapshot", "create", "/show", "daily")
        if IS_CONTROL:
            (shot / "scene").unlink()
        (shot / "scene").write_text("new")
        run_and_print(cluster, "snapshot", "restore", "/show", "daily", check=True)
        assert (shot / "scene").read_text() == "old"
        print(f"modification time of the directory: {shot.stat().st_mtime}, expected 1000")
        assert_correct(shot.stat().st_mtime == 1000)


if __name__ == "__main__":
    run_and_exit(run_case)
