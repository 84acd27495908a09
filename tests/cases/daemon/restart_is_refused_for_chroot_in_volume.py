"""A job has a read-only copy of the mount, and the path to that copy leads through the volume, as
in a chroot into an image on it. After a crash of the daemon that path cannot be opened, and the
restart of the host's mount is refused until the job exits (D11).

The control does not kill the daemon.
"""

import os
import re
import signal
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_slave_namespaces import REMOUNT_COMMAND, SLAVE_PREFIX, ShellJob
from harness import wait_until
from takeovers import list_child_ids, start_daemon, stop_first_mount

RESULT_PATTERN = re.compile(r"\] mounted |cannot be retained")
CHROOT_SOURCE = """
import os, sys
os.chroot(sys.argv[1])
print("ready", flush=True)
sys.stdin.read()
"""
# Each sets the root directory of a job.
ROOT_COMMANDS = (
    'root="$1/image"',
    'root=/mnt/root && mount -t tmpfs tmpfs /mnt && mkdir /mnt/{upper,work,root} && '
    'mount -t overlay -o "lowerdir=$1/image,upperdir=/mnt/upper,workdir=/mnt/work" overlay $root')
CHROOT_COMMAND = 'mount --bind -o ro "$1" "$root/volume" && exec /usr/bin/python3 -c "$2" "$root"'
# The job's copy is below PATH_MAX bytes of directories.
LONG_PATH_COMMAND = (
    'mount -t tmpfs tmpfs /mnt && cd /mnt && name=$(printf %0200d 0) && '
    'for _ in {1..22}; do mkdir $name && cd $name; done && mkdir volume && '
    f'mount --no-canonicalize --bind "$1" volume && {REMOUNT_COMMAND},ro none volume')


def run_case() -> None:
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    with start_cluster(mounts=2, size="64M") as cluster:
        mount = cluster.get_mount_path(0)
        stop_first_mount(cluster)
        supervisor = start_daemon(cluster, "--restart")
        (mount / "image/volume").mkdir(parents=True)
        for command in ROOT_COMMANDS:
            job = cluster.start_child(*SLAVE_PREFIX, "bash", "-c", f"{command} && {CHROOT_COMMAND}",
                                      "bash", mount, CHROOT_SOURCE, stdin=subprocess.PIPE,
                                      stdout=subprocess.PIPE)
            assert job.stdout and job.stdout.readline() == "ready\n"
        ShellJob(cluster, LONG_PATH_COMMAND)
        restricted_job = ShellJob(cluster, f'{REMOUNT_COMMAND},ro "$1"')
        if not IS_CONTROL:
            offset = len(cluster.read_log("mount-0"))
            os.kill(list_child_ids(supervisor.pid)[0], signal.SIGKILL)
            match = wait_until(lambda: RESULT_PATTERN.search(cluster.read_log("mount-0"), offset),
                               "the restart has a result")
            assert_correct(match[0] == "] mounted ")
        assert_correct(restricted_job.run_command('echo overwritten > "$1/asset"').endswith(
            "Read-only file system" if IS_CONTROL else "Transport endpoint is not connected"))
        supervisor.terminate()
        supervisor.wait()


if __name__ == "__main__":
    run_and_exit(run_case)
