"""Calls by a process that has capabilities."""

import os
import subprocess

from case_calls import write_file
from case_containers import start_cluster_for_container
from case_setup import assert_correct

CAPABILITIES = "+chown,+fowner,+dac_override"
SERVICE_PREFIX = ("setpriv", "--reuid=1000", "--regid=1000", "--clear-groups",
                  f"--inh-caps={CAPABILITIES}", f"--ambient-caps={CAPABILITIES}")
# Without -c, touch uses a descriptor, for which the kernel does not repeat a call.
COMMANDS = (("chmod", "600"), ("chown", "1002"), ("touch", "-c", "-d", "2020-01-01"),
            ("touch", "-c"))


def run_case(commands=COMMANDS):
    failure_count = 0
    with start_cluster_for_container(mounts=2) as cluster:
        for index, command in enumerate(commands):
            path_a, path_b = (mount / str(index) for mount in cluster.get_mount_paths())
            write_file(path_a, b"frame")
            os.chown(path_b, 1001, 1001)
            results = [subprocess.run([*SERVICE_PREFIX, *command, path_a], capture_output=True,
                                      text=True) for _ in range(2)]
            print(command, [result.stderr.split(": ")[-1].strip() or "ok" for result in results])
            failure_count += any(result.returncode != 0 for result in results)
    assert_correct(failure_count == 0)
