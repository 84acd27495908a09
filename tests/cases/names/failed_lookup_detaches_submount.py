"""On Linux 6.1 and 6.12, EIO during a store outage unmounts what is mounted inside the volume, and
breaks getcwd.
"""

import os
import signal
import subprocess
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


def read_pid(directory, name):
    with open(f"{directory}/run/{name}.pid") as file:
        return int(file.read().split()[0])


def is_mounted(path):
    with open("/proc/self/mountinfo") as file:
        return any(line.split()[4] == path for line in file)


def wait_for_recovery(path):
    deadline = time.monotonic() + 30
    while True:
        try:
            return os.listdir(path)
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def check_submount():
    # Linux 7.3 keeps the entry, so there this check passes. scripts/test-kernel.sh shows how to
    # boot another kernel.
    with start_mounts("--size", "256M") as (directory, a, b):
        submount = a + "/show/cache"
        local_directory = directory + "/local"
        os.makedirs(submount)
        os.mkdir(a + "/show/work")
        os.mkdir(local_directory)
        subprocess.run(["mount", "--bind", local_directory, submount], check=True)
        replica_pids = [read_pid(directory, f"metadata-{index}") for index in range(3)]
        try:
            with open(submount + "/frame", "w") as file:
                file.write("pixels")
            os.chdir(a + "/show")
            # A holds the attributes of the root, but not of `show`, which B changes.
            time.sleep(1.5)
            os.mknod(b + "/show/new")
            for _ in range(10):
                os.stat(a)
                time.sleep(0.01)
            for pid in [] if IS_CONTROL else replica_pids:
                os.kill(pid, signal.SIGSTOP)
            try:
                os.stat(a + "/show/work")
            except OSError as error:
                print(f"stat during the outage: {error.strerror}")
            for pid in replica_pids:
                os.kill(pid, signal.SIGCONT)
            wait_for_recovery(a)
            try:
                os.getcwd()
            except FileNotFoundError:
                print("getcwd after the recovery: ENOENT")
            names = os.listdir(submount)
            was_detached = not is_mounted(submount)
            print(
                f"after the recovery: mounted={not was_detached}, entries={names}, expected"
                " ['frame']"
            )
            assert_correct(not was_detached)
        finally:
            for pid in replica_pids:
                os.kill(pid, signal.SIGCONT)
            if is_mounted(submount):
                subprocess.run(["umount", submount])


if __name__ == "__main__":
    run_and_exit(check_submount)
