"""A thread that gets no CPU after the reply to its lookup blocks the directory's paths (N95).

The thread has SCHED_IDLE on a busy CPU, and another mount creates the name. The control lets it
run before that.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from case_setup import IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit, start_cluster
from fault_cluster import FaultCluster
from harness import get_process_state, wait_until
from scenarios.busy_cpu import MAX_DELAY_SECONDS, compute_forever, start_user_process

OPEN_BUG = "N95"
IS_CPU_HEAVY = True
BUSY_PROCESS_COUNT = 24
ROUND_COUNT = 3
# Only a name with this many lookups, in a directory this constant, gets a timeout.
POLL_COUNT = 6
CONSTANT_SECONDS = 1.1
REPLY_DELAY_SECONDS = 0.1


def advance_to_lookup(cluster: FaultCluster, pid: int) -> bool:
    """Lets the stopped `pid` send one request at a time. Returns false if it exits instead."""
    is_in_lookup = False
    while not is_in_lookup and get_process_state(pid) != "Z":
        with cluster.pause_processes("mount-0"):
            os.sched_setscheduler(pid, os.SCHED_OTHER, os.sched_param(0))
            os.kill(pid, signal.SIGCONT)
            wait_until(lambda: get_process_state(pid) in "SDZ", "the process sent a request")
            is_in_lookup = "fuse_lookup" in Path(f"/proc/{pid}/stack").read_text()
            os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
        time.sleep(REPLY_DELAY_SECONDS)
    return is_in_lookup


def stop_and_look_up(path: Path) -> None:
    signal.raise_signal(signal.SIGSTOP)
    path.exists()


def run_case() -> None:
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[:-1])
    outcomes: list[bool] = []
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        os.mkdir(b / "other")
        os.mknod(b / "other/file")
        pids = [start_user_process(cpus[-1], compute_forever) for _ in range(BUSY_PROCESS_COUNT)]
        try:
            for name in map(str, range(ROUND_COUNT)):
                for _ in range(POLL_COUNT):
                    (a / name).exists()
                time.sleep(CONSTANT_SECONDS)
                pids.append(start_user_process(cpus[-1], lambda: stop_and_look_up(a / name)))
                os.waitpid(pids[-1], os.WUNTRACED)
                if not advance_to_lookup(cluster, pids[-1]):
                    continue
                if IS_CONTROL:
                    os.sched_setscheduler(pids[-1], os.SCHED_OTHER, os.sched_param(0))
                os.mknod(b / name)
                with ThreadPoolExecutor(1) as executor:
                    call = executor.submit(os.stat, a / "other/file")
                    outcomes.append(not wait([call], timeout=MAX_DELAY_SECONDS).done)
                    os.sched_setscheduler(pids[-1], os.SCHED_OTHER, os.sched_param(0))
                    call.result()
                if outcomes[-1]:
                    break
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
    print(f"stat of an unrelated file took over {MAX_DELAY_SECONDS} s: {outcomes}")
    if not outcomes:
        raise SystemExit(TRIGGER_NOT_REACHED)
    assert_correct(not any(outcomes))


if __name__ == "__main__":
    run_and_exit(run_case)
