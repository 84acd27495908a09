"""While a fenced job keeps a descriptor, other processes cannot change the file's attributes."""

import os
import subprocess

from case_calls import try_call
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit


def run_case():
    outcomes = {}
    with start_cluster_for_container(mounts=2) as cluster:
        paths = [cluster.get_mount_path(index) / f"frame-{index}" for index in (0, 1)]
        jobs = [cluster.start_child("sh", "-c", f"exec >> {path}; echo >&2; exec sleep 60",
                                    stderr=subprocess.PIPE) for path in paths]
        for index, job in enumerate(jobs):
            job.stderr.readline()
            if not IS_CONTROL:
                cluster.run_command("fence", f"mount-{index}")
            cluster.wait_until_writable(index)
        outcomes["chmod by path, daemon in a container"] = try_call(os.chmod, paths[0], 0o600)
        with open(paths[1], "ab") as file:
            exit_code = subprocess.call(["touch", "-"], stdout=file)
        outcomes["futimens of an inherited live descriptor"] = exit_code or "ok"
        for job in jobs:
            job.kill()
            job.wait()
    print(outcomes)
    assert_correct(set(outcomes.values()) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
