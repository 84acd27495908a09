"""`trash restore DIRECTORY --replace` overwrites a live file with a deleted file of another path,
if that path is below an ordinary directory named `.snapshots`, which was deleted so that DIRECTORY
could get snapshots. Without `--replace`, it restores such files into DIRECTORY.

provide_directory() ignores the `snapshot_id` of the result, so it takes the list of snapshots,
which has the inode id of DIRECTORY, for the parent. Promise TR4.
"""

import shutil

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G2"


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        show = cluster.get_mount_path(0) / "show"
        (show / ".snapshots").mkdir(parents=True)
        (show / ".snapshots/notes").write_text("copied from another file system")
        (show / "notes").write_text("live")
        shutil.rmtree(show / ".snapshots")
        if not IS_CONTROL:
            cluster.run_command("snapshot", "create", "/show", "daily")
        run_and_print(cluster, "trash", "restore", "/show", "--replace")
        print(f"/show/notes: {(show / 'notes').read_text()}")
        assert_correct((show / "notes").read_text() == "live")


if __name__ == "__main__":
    run_and_exit(run_case)
