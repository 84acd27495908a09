"""A job has a user namespace and a slave mount namespace, in which the volume's `ro` is locked.
After a restart, it unmounts the dead mount, and writes to the new one beneath that (D11).

The control does not kill the daemon.
"""

import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_slave_namespaces import REMOUNT_COMMAND, SLAVE_PREFIX, crash_daemon
from takeovers import start_daemon, stop_first_mount

OPEN_BUG = "G4"
JOB = f"""
{REMOUNT_COMMAND},ro "$1" || exit
exec unshare --map-root-user --mount --propagation slave sh -c '
    echo; read -r line; umount --no-canonicalize --lazy "$1"; echo text > "$1/asset"' sh "$1"
"""


def run_case() -> None:
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    with start_cluster(mounts=2, size="64M") as cluster:
        stop_first_mount(cluster)
        supervisor = start_daemon(cluster, "--restart")
        job = cluster.start_child(*SLAVE_PREFIX, "sh", "-c", JOB, "sh", cluster.get_mount_path(0),
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert job.stdout and job.stdout.readline()
        crash_daemon(cluster, supervisor)
        job.communicate()
        is_written = (cluster.get_mount_path(1) / "asset").exists()
        print(f"{IS_CONTROL=} {is_written=}")
        supervisor.terminate()
        supervisor.wait()
        assert_correct(not is_written)


if __name__ == "__main__":
    run_and_exit(run_case)
