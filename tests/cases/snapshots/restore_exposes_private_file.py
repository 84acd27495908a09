"""`snapshot restore --only DIRECTORY/FILE` puts a file of a deleted private directory into another
user's directory that has taken the name, and that user reads it. `trash restore` refuses this.

select_paths() in src/cli/snapshot_restore.cc keeps any ancestor that is a directory, whatever its
inode, owner and mode. Promises SN4, SN11 and D11.
"""

import os
import shutil
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

OWNER_ID = 1001
OTHER_ID = 1002


def run_as_other_user(*command):
    return subprocess.run(command, user=OTHER_ID, group=OTHER_ID, extra_groups=[], cwd="/",
                          capture_output=True, text=True)


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        shared = cluster.get_mount_path(0) / "shared"
        path = shared / "private/salaries"
        shared.mkdir()
        shared.chmod(0o1777)
        path.parent.mkdir(mode=0o700)
        path.write_text("secret")
        for owned_path in (path, path.parent):
            os.chown(owned_path, OWNER_ID, OWNER_ID)
        cluster.run_command("snapshot", "create", "/shared", "daily")
        assert run_as_other_user("cat", shared / ".snapshots/daily/private/salaries").returncode
        shutil.rmtree(path.parent)
        if not IS_CONTROL:
            assert run_as_other_user("mkdir", path.parent).returncode == 0
        run_and_print(cluster, "snapshot", "restore", "/shared", "daily",
                      "--only", "private/salaries")
        result = run_as_other_user("cat", path)
        print(f"uid={OTHER_ID} reads {result.stdout!r} {result.stderr!r}")
        assert_correct(result.stdout == "")


if __name__ == "__main__":
    run_and_exit(run_case)
