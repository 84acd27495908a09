"""`snapshot restore` puts the files of a deleted private tree into the directories that another
user has created under the same names. That user's shell is still in one of them, below the private
directory, and reads the files (SN4, SN11, D11).

TreeRestorer::create_path() only changes the owner and the mode of a directory that is another inode
than the snapshot's. That revokes nothing from a process that is already below it.
"""

import os
import shutil
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster

OWNER_ID = 1001
OTHER_ID = 1002


# --control gives the other user's directory another name.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        shared = cluster.get_mount_path(0) / "shared"
        path = shared / "private/2027/salaries"
        path.parent.mkdir(parents=True)
        shared.chmod(0o1777)
        path.write_text("secret")
        for owned_path, mode in ((path, 0o644), (path.parent, 0o755), (path.parents[1], 0o700)):
            os.chown(owned_path, OWNER_ID, OWNER_ID)
            owned_path.chmod(mode)
        cluster.run_command("snapshot", "create", "/shared", "daily")
        shutil.rmtree(shared / "private")
        directory = shared / ("other/2027" if IS_CONTROL else "private/2027")
        script = 'mkdir -p "$0" && cd "$0" && echo ready && read -r line; cat salaries'
        with subprocess.Popen(["sh", "-c", script, directory], user=OTHER_ID, group=OTHER_ID,
                              extra_groups=[], cwd="/", text=True, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as shell:
            assert shell.stdout.readline() == "ready\n"
            run_and_print(cluster, "snapshot", "restore", "/shared", "daily")
            output, _ = shell.communicate("\n")
        print(f"uid={OTHER_ID} reads {output!r}")
        assert_correct(output == "")


if __name__ == "__main__":
    run_and_exit(run_case)
