"""Jobs start in slave mount namespaces during a restart, and make their copies read-only. One that
does so after the daemon has listed the processes gets the writable new mount (D11).

The control does not kill the daemon.
"""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from case_setup import assert_correct, run_and_exit, start_cluster
from case_slave_namespaces import REMOUNT_COMMAND, ShellJob, crash_daemon
from takeovers import start_daemon, stop_first_mount

OPEN_BUG = "G4"
MAX_JOB_COUNT = 60


def run_case() -> None:
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    with start_cluster(mounts=2, size="64M") as cluster, ThreadPoolExecutor() as executor:
        stop_first_mount(cluster)
        supervisor = start_daemon(cluster, "--restart")
        crash = executor.submit(crash_daemon, cluster, supervisor)
        jobs: list[ShellJob] = []
        while not jobs or (not crash.done() and len(jobs) < MAX_JOB_COUNT):
            job = ShellJob(cluster)
            if job.run_command(f'{REMOUNT_COMMAND},ro none "$1" && sleep 0.01') == "":
                jobs.append(job)
        crash.result()
        outputs = [job.run_command('echo overwritten > "$1/asset"') for job in jobs]
        print(f"job_count={len(jobs)} writer_count={outputs.count('')}")
        supervisor.terminate()
        supervisor.wait()
        assert_correct("" not in outputs)


if __name__ == "__main__":
    run_and_exit(run_case)
