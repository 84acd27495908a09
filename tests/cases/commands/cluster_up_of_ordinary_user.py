"""`cluster up` by an ordinary user gives a volume whose root directory belongs to root, also
if the first call is interrupted after the format.
"""

import os
import shutil
import signal
import subprocess

import harness
from case_exports import enter_private_namespaces
from case_setup import assert_correct, create_cluster, run_and_exit

USER_ID = 54321


def has_wrong_owner(is_interrupted: bool) -> bool:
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
        up_arguments = ("up", "--mounts", "0", "--size", "64M")

        def start_command(*arguments: str) -> subprocess.Popen:
            return subprocess.Popen([program, "cluster", *arguments, "/run/cluster"], cwd="/",
                                    user=USER_ID, group=USER_ID, extra_groups=[])

        if is_interrupted:
            with start_command(*up_arguments) as process:
                harness.wait_until(lambda: cluster.get_names("metadata-"), "a replica started")
                process.send_signal(signal.SIGINT)
        assert start_command(*up_arguments).wait() == 0
        assert start_command("down").wait() == 0
        cluster.start(mounts=1)
        status = cluster.get_mount_path(0).stat()
    print(f"uid={status.st_uid} gid={status.st_gid}")
    return (status.st_uid, status.st_gid) != (USER_ID, USER_ID)


def run_case() -> None:
    # Each user has its own cursor of ports, so this one's could meet those of other tests.
    enter_private_namespaces()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    assert_correct(not has_wrong_owner(is_interrupted=False))
    assert_correct(not has_wrong_owner(is_interrupted=True))


if __name__ == "__main__":
    run_and_exit(run_case)
