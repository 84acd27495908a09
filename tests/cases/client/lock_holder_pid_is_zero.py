"""F_GETLK reports l_pid=0 instead of the holder's process ID if the caller's node has no process
with that ID.
"""

import fcntl
import os
import subprocess
import sys

from case_setup import ARENAFS, IS_CONTROL, run_and_exit, start_mounts


FLOCK_FORMAT = "hhqqi4x"
# Runs in a PID namespace that stands for another node. Arguments: program, configuration, mount
# point.
QUERY_PROGRAM = f"""
import fcntl, os, struct, subprocess, sys, time
program, config_path, mount_point = sys.argv[1:]
daemon = subprocess.Popen([program, "mount", "--config", config_path, "--name", "other",
                           mount_point],
                          stderr=subprocess.DEVNULL)
while not os.path.ismount(mount_point) and daemon.poll() is None:
    time.sleep(0.05)
with open(mount_point + "/file", "r+b") as file:
    reply = fcntl.fcntl(file, fcntl.F_GETLK,
                        struct.pack("{FLOCK_FORMAT}", fcntl.F_WRLCK, 0, 0, 0, 0))
print(struct.unpack("{FLOCK_FORMAT}", reply)[4])
daemon.terminate()
daemon.wait()
"""


def run_case():
    """In the control, both mounts share one PID namespace."""
    with start_mounts("--size", "256M") as (directory, mount_a, _):
        config_path = directory + "/arenafs.toml"
        os.mkdir(directory + "/other")
        subprocess.run(
            [ARENAFS, "keygen", "--config", config_path, "--mount", "other"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        with open(mount_a + "/file", "wb") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            prefix = (
                [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
            )
            reported_pid = int(
                subprocess.check_output(
                    [
                        *prefix,
                        sys.executable,
                        "-c",
                        QUERY_PROGRAM,
                        ARENAFS,
                        config_path,
                        directory + "/other",
                    ],
                    timeout=60,
                )
            )
    print(f"l_pid={reported_pid}, expected {os.getpid()}")
    return reported_pid != os.getpid()


if __name__ == "__main__":
    run_and_exit(run_case)
