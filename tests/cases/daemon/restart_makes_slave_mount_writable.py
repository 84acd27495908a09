"""A job has a slave mount namespace, as a service of systemd or a container with `rslave` has, in
which the volume is read-only. The restart after a crash of the daemon propagates the new mount into
that namespace without that flag, and the job then overwrites a file (D11).

A job without restrictions must get each new mount, and no job may reach the local directory.
The control does not kill the daemon.
"""

import os
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_slave_namespaces import REMOUNT_COMMAND, ShellJob, crash_daemon
from takeovers import start_daemon, stop_first_mount

SETUP_COMMANDS = (
    f'{REMOUNT_COMMAND},ro "$1"',
    # As systemd does.
    f'{REMOUNT_COMMAND},ro "$1" && mount --make-rshared /',
    f'{REMOUNT_COMMAND},ro "$1" && mount --make-unbindable "$1"',
    f'mount --bind "$1" "$1" && {REMOUNT_COMMAND},ro "$1"',
    # As `--volume PARENT:/mnt:ro,rslave` does.
    f'mount --rbind "$1/.." /mnt && {REMOUNT_COMMAND},ro "/mnt/${{1##*/}}"')
EXPECTED_ERROR = "Read-only file system" if IS_CONTROL else "Transport endpoint is not connected"


def run_case() -> None:
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    with start_cluster(mounts=2, size="64M") as cluster:
        mount = cluster.get_mount_path(0)
        stop_first_mount(cluster)
        for is_baseline in (False, True):
            if is_baseline:
                os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
            supervisor = start_daemon(cluster, "--restart")
            plain_job = ShellJob(cluster)
            jobs = [ShellJob(cluster, command) for command in SETUP_COMMANDS]
            paths = [mount] * (len(jobs) - 1) + [f"/mnt/{mount.name}"]
            for _ in range(2):
                crash_daemon(cluster, supervisor)
                outputs = [job.run_command(f'echo overwritten > "{path}/asset"')
                           for job, path in zip(jobs, paths)]
                print(f"{is_baseline=} {outputs=}")
                assert_correct(all(output.endswith(EXPECTED_ERROR) for output in outputs))
                assert_correct(plain_job.run_command('cat "$1/frame"') == "text")
            if not IS_CONTROL:
                # No mount that has stayed in a job's namespace may keep the daemon running.
                subprocess.run(["umount", mount], check=True)
                assert_correct(supervisor.wait(60) == 0)
            for job in (plain_job, *jobs):
                job.process.communicate()
            supervisor.terminate()
            supervisor.wait()


if __name__ == "__main__":
    run_and_exit(run_case)
