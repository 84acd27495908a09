"""`cluster up` by an ordinary user gives a volume whose root directory belongs to root."""

import os
import shutil
import subprocess

import harness
from case_faults import enter_mount_namespace
from case_setup import create_cluster, run_and_exit

USER_ID = 54321


def run_case():
    enter_mount_namespace()
    with create_cluster() as cluster:
        # The user may be unable to enter the parents of the build directory and of the cluster.
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        for name, source in {"build": harness.BUILD_DIRECTORY.parent,
                             "cluster": cluster.directory}.items():
            os.mkdir(f"/run/{name}")
            subprocess.run(["mount", "--bind", source, f"/run/{name}"], check=True)
        shutil.chown(cluster.directory, USER_ID, USER_ID)
        program = f"/run/build/{harness.BUILD_DIRECTORY.name}/arenafs"
        # Root starts the mount, because /dev/fuse can be closed to the user.
        for arguments in (["up", "--mounts", "0", "--size", "64M"], ["down"]):
            subprocess.run([program, "cluster", *arguments, "/run/cluster"], check=True, cwd="/",
                           user=USER_ID, group=USER_ID, extra_groups=[])
        cluster.start(mounts=1)
        status = cluster.get_mount_path(0).stat()
    print(f"uid={status.st_uid} gid={status.st_gid}")
    return (status.st_uid, status.st_gid) != (USER_ID, USER_ID)


if __name__ == "__main__":
    run_and_exit(run_case)
