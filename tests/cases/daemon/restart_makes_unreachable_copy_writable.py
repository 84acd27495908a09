"""A job has the mount point's parent directory bound recursively, with the volume read-only. The
daemon cannot open that copy by its absolute path, which leads through the dead mount or exceeds
PATH_MAX. The job reaches the writable replacement from its working directory (D11).

The control does not kill the daemon.
"""

import subprocess

from case_setup import assert_correct, run_and_exit, start_cluster
from case_slave_namespaces import REMOUNT_COMMAND, SLAVE_PREFIX, crash_daemon
from takeovers import start_daemon, stop_first_mount

OPEN_BUG = "G4"
JOB_SOURCE = """
import os, sys
os.chroot(sys.argv[1])
print("ready", flush=True)
sys.stdin.readline()
try:
    os.mkdir(sys.argv[2])
    print("created")
except OSError as error:
    print(error.strerror)
"""
# Each sets the root directory of a job, and enters the directory that contains `host`.
ROOT_COMMANDS = (
    'root="$1/image" && cd "$root"',
    'root=/mnt/root && mount -t tmpfs tmpfs /mnt && mkdir /mnt/{upper,work,root} && '
    'mount -t overlay -o "lowerdir=$1/image,upperdir=/mnt/upper,workdir=/mnt/work" overlay $root '
    '&& cd $root',
    'root=/ && mount -t tmpfs tmpfs /mnt && cd /mnt && name=$(printf %0200d 0) && '
    'for _ in {1..22}; do mkdir $name && cd $name; done && mkdir host')
JOB_COMMAND = ('mount --no-canonicalize --rbind "${1%/*}" host && cd -P host && '
               f'{REMOUNT_COMMAND},ro none "${{1##*/}}" && '
               'exec /usr/bin/python3 -I -c "$2" "$root" "${1##*/}/$3"')


def run_case() -> None:
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    with start_cluster(mounts=2, size="64M") as cluster:
        mount = cluster.get_mount_path(0)
        stop_first_mount(cluster)
        supervisor = start_daemon(cluster, "--restart")
        (mount / "image/host").mkdir(parents=True)
        jobs = [cluster.start_child(*SLAVE_PREFIX, "bash", "-c", f"{command} && {JOB_COMMAND}",
                                    "bash", mount, JOB_SOURCE, f"job-{index}",
                                    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                for index, command in enumerate(ROOT_COMMANDS)]
        for job in jobs:
            assert job.stdout and job.stdout.readline() == "ready\n"
        crash_daemon(cluster, supervisor)
        results = [job.communicate("\n")[0] for job in jobs]
        print(f"{results=}")
        supervisor.terminate()
        supervisor.wait()
        assert_correct("created\n" not in results)


if __name__ == "__main__":
    run_and_exit(run_case)
