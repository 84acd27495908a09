"""SIGKILL of a daemon that is invalidating a locked page leaves it and its callers in state D.
Needs root.
"""

import contextlib
import glob
import os
import signal
import subprocess
import sys
import time

from c_library import LIBC
from case_setup import assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD


def list_blocked_threads(pid):
    states = []
    for path in glob.glob(f"/proc/{pid}/task/*/stat"):
        with contextlib.suppress(OSError):
            states.append(open(path).read().rsplit(")", 1)[1].split()[0])
    return [state for state in states if state == "D"]


READER = (
    "import mmap, sys; file = open(sys.argv[1]); mapping = mmap.mmap(file.fileno(), 0, prot=1);"
    "print(mapping[0], flush=True); input(); mapping[24 << 20]"
)


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster:
        array = cluster.insert_proxies([0]).array
        a, b = map(str, cluster.get_mount_paths())
        with open(b + "/file", "wb") as file:
            file.write(os.urandom(48 << 20))
        reader = subprocess.Popen(
            [sys.executable, "-c", READER, a + "/file"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        reader.stdout.readline()
        daemon_pid = cluster.get_pid("mount-0")
        # A slow array keeps the page of the next fault locked.
        array.set_policy(HOLD)
        reader.stdin.write(b"\n")
        time.sleep(0.5)
        subprocess.run(["fallocate", "--punch-hole", "--length", "4096", b + "/file"], check=True)
        time.sleep(3)
        os.kill(daemon_pid, signal.SIGKILL)
        array.set_policy(FORWARD)
        caller = subprocess.Popen(["stat", a + "/file"], stderr=subprocess.DEVNULL)
        time.sleep(20)
        blocked_count = len(list_blocked_threads(daemon_pid))
        print(f"reader hangs={reader.poll() is None}, new stat hangs={caller.poll() is None}")
        LIBC.umount2(a.encode(), 1)  # MNT_FORCE aborts the connection.
        reader.wait()
        caller.wait()
    print(f"daemon threads in state D 20 s after SIGKILL: {blocked_count}")
    assert_correct(blocked_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
