"""A former owner in a container sets a file's times if its writes make the kernel discard a lookup.
The control leaves the concurrent writes out.
"""

import os
import subprocess
import sys

from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, BugReproduced, run_and_exit

# Exits with 0 if it can set the times after its input has ended.
PROGRAM = f"""
import contextlib, os, sys, threading
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT, 0o644)
def repeat_write():
    while True:
        os.pwrite(descriptor, b"x", 0)
print(flush=True)
sys.stdin.read()
os.pwrite(descriptor, b"x", 0)
for _ in range({0 if IS_CONTROL else 3}):
    threading.Thread(target=repeat_write, daemon=True).start()
os.open(sys.argv[1], os.O_PATH)
for _ in range(2):
    with contextlib.suppress(OSError):
        os.utime(descriptor)
        os._exit(0)
os._exit(3)
"""


def run_case() -> None:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        a, b = (mount / "home" for mount in cluster.get_mount_paths())
        b.mkdir(0o700)
        os.chown(b, 1002, 1002)
        for name in map(str, range(20)):
            process = cluster.start_child(sys.executable, "-c", PROGRAM, a / name, user=1002,
                                          stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert process.stdout.readline()
            os.chown(b / name, 1001, 1001)
            process.communicate()
            assert process.returncode in (0, 3)
            if process.returncode == 0:
                print(f"the former owner set the times in round {name}")
                raise BugReproduced


if __name__ == "__main__":
    run_and_exit(run_case)
