"""A job has a slave mount namespace, in which a tmpfs covers a directory of the volume. A crash of
the daemon fails a lookup of that name, which detaches the tmpfs. The restart propagates to that
namespace, and the job then sees the covered directory (TK7).

One job unmounts its tmpfs just before the crash, in place of that race, and one keeps it.
The control does neither that nor kill the daemon.
"""

import subprocess
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_slave_namespaces import ShellJob, crash_daemon
from takeovers import start_daemon, stop_first_mount

EXPECTED_ERROR = "No such file" if IS_CONTROL else "Transport endpoint is not connected"


def run_case() -> None:
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    with start_cluster(mounts=2, size="64M") as cluster:
        cluster.add_config_table("mount", kernel_cache="none")
        stop_first_mount(cluster)
        supervisor = start_daemon(cluster, "--restart")
        (cluster.get_mount_path(0) / "scratch/covered").mkdir(parents=True)
        jobs = [ShellJob(cluster, 'mount -t tmpfs tmpfs "$1/scratch"') for _ in range(2)]
        if not IS_CONTROL:
            # The supervisor samples the mounts once per second.
            time.sleep(3)
            assert jobs[0].run_command('umount "$1/scratch"') == ""
        crash_daemon(cluster, supervisor)
        outputs = [job.run_command('ls -d "$1/scratch/covered"') for job in jobs]
        print(f"{outputs=}")
        for job in jobs:
            job.process.communicate()
        supervisor.terminate()
        supervisor.wait()
        assert_correct(all(EXPECTED_ERROR in output for output in outputs))


if __name__ == "__main__":
    run_and_exit(run_case)
