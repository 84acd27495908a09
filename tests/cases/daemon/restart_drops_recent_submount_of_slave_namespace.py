"""A job has a slave mount namespace, in which a tmpfs covers a directory of the volume. A crash of
the daemon fails a lookup of that name, which detaches the tmpfs. It is less than 1 s old, so no
sample of the supervisor has it, and after the restart the job sees the covered directory (TK7).

The control does not kill the daemon.
"""

import subprocess
import sys
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_slave_namespaces import crash_daemon
from takeovers import start_daemon, stop_first_mount

OPEN_BUG = "G4"
ATTEMPT_COUNT = 4
JOB = """
import os, subprocess, sys, threading
path = sys.argv[1]
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)

def repeat_lookups():
    while os.path.exists(path):
        continue

for _ in range(32):
    threading.Thread(target=repeat_lookups, daemon=True).start()
print(flush=True)
sys.stdin.read()
print(os.path.exists(path + "/covered"))
"""


def run_case() -> None:
    subprocess.run(["mount", "--make-rshared", "/"], check=True)
    with start_cluster(mounts=2, size="64M") as cluster:
        # Makes a lookup in progress likely. The default mode has fewer of them.
        cluster.add_config_table("mount", kernel_cache="none")
        mount = cluster.get_mount_path(0)
        stop_first_mount(cluster)
        supervisor = start_daemon(cluster, "--restart")
        (mount / "scratch/covered").mkdir(parents=True)

        def is_directory_uncovered() -> bool:
            job = cluster.start_child("unshare", "--mount", "--propagation", "slave",
                                      sys.executable, "-c", JOB, mount / "scratch",
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert job.stdout and job.stdout.readline()
            time.sleep(0.5)
            crash_daemon(cluster, supervisor)
            return job.communicate()[0] == "True\n"

        is_uncovered = any(is_directory_uncovered() for _ in range(ATTEMPT_COUNT))
        print(f"{IS_CONTROL=} {is_uncovered=}")
        supervisor.terminate()
        supervisor.wait()
        assert_correct(not is_uncovered)


if __name__ == "__main__":
    run_and_exit(run_case)
