"""`flock FILE mount -t arenafs ...` leaves FILE locked for as long as the volume is mounted. The
supervisor keeps every descriptor of its caller above 2, so a pipe never ends, another mount stays
busy, and a lock on another mount of arenafs blocks every node.

mount.arenafs closes only descriptor 8, and run_daemons() in src/fuse/takeover/supervisor.cc closes
the others only in its child. Promise E6.
"""

import subprocess

from case_mount_helper import install_helper
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=0, size="64M", paths=2) as cluster, \
            install_helper(cluster) as (_, mount_command):
        lock_path = cluster.directory / "provisioning.lock"
        flags = ["--close"] if IS_CONTROL else []
        subprocess.run(["flock", *flags, lock_path, *mount_command], check=True)
        result = subprocess.run(["flock", "--timeout", "5", lock_path, "true"])
        print(f"exit code of the next flock: {result.returncode}")
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
