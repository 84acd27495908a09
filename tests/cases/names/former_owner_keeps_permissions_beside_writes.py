"""A hidden former owner sets a file's times if its writes make the kernel discard a lookup (D11).

The daemon has its own PID namespace, and can neither open file handles nor search the directory.
The control leaves the concurrent writes out.
"""

import os
import subprocess
import sys

from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster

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


def run_case() -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        restart_mount_with_prefix(cluster, "unshare", "--pid", "--fork", "--kill-child",
                                  "setpriv", "--bounding-set=-dac_read_search,-dac_override")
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
                return True
    return False


if __name__ == "__main__":
    run_and_exit(run_case)
