"""With the library, SIGALRM and SIGHUP do not end a program whose first call waits for a paused
daemon, although it has no handler for them (PL1).

So a probe that limits its stat(2) with alarm(2) hangs. The control runs without the library.
"""

import signal
import subprocess
import sys
from pathlib import Path

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until

PROGRAM = "import os, sys; os.stat(sys.argv[1])"
SIGNALS = (signal.SIGALRM, signal.SIGHUP)
EXIT_TIMEOUT_SECONDS = 5


def is_waiting_for_daemon(process: subprocess.Popen[str]) -> bool:
    return "fuse_" in Path(f"/proc/{process.pid}/stack").read_text()


def has_exited_in_time(process: subprocess.Popen[str]) -> bool:
    try:
        process.wait(EXIT_TIMEOUT_SECONDS)
        return True
    except subprocess.TimeoutExpired:
        return False


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        (path := cluster.get_mount_path(0) / "frame").touch()
        prefix = () if IS_CONTROL else (ARENAFS, "run", "--")
        cluster.pause("mount-0")
        processes = [cluster.start_child("env", "--default-signal", *prefix, sys.executable, "-c",
                                         PROGRAM, path) for _ in SIGNALS]
        wait_until(lambda: all(map(is_waiting_for_daemon, processes)), "each stat waits")
        for process, signal_number in zip(processes, SIGNALS):
            process.send_signal(signal_number)
        have_exited = list(map(has_exited_in_time, processes))
        cluster.resume("mount-0")
    print(f"have_exited={have_exited}")
    assert_correct(all(have_exited))


if __name__ == "__main__":
    run_and_exit(run_case)
