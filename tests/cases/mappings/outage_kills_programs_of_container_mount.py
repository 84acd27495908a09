"""An 8 s store outage kills a program that runs from the volume in a container."""

import shutil
import subprocess
import time

from case_setup import assert_correct, run_and_exit, start_cluster

OUTAGE_SECONDS = 8


def run_case():
    with start_cluster(mounts=1) as cluster:
        path = shutil.copy("/bin/bash", cluster.get_mount_path(0))
        program = cluster.start_child("unshare", "--pid", "--kill-child", path, "-c",
                                      "while :; do sleep 0.1; done")
        time.sleep(1)
        with cluster.pause_processes("metadata-0", "metadata-1"):
            time.sleep(OUTAGE_SECONDS)
        cluster.wait_until_writable(0)
        try:
            exit_code = program.wait(1)
        except subprocess.TimeoutExpired:
            exit_code = None
            program.kill()
            program.wait()
    print(f"exit code of the program (None if it still runs, -7 for SIGBUS): {exit_code}")
    assert_correct(exit_code is None)


if __name__ == "__main__":
    run_and_exit(run_case)
