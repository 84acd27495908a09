"""open(O_CREAT) gives ESTALE if B creates a symbolic link after each of the call's two lookups.

--control creates the link once.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_calls import try_call
from case_setup import IS_CONTROL, run_and_exit, start_cluster
from tcp_proxy import Policy

DELAY_SECONDS = 0.02
ATTEMPT_COUNT = 48


def run_attempt(path: Path, remote_path: Path, interval_seconds: float) -> str:
    with ThreadPoolExecutor(1) as executor:
        call = executor.submit(try_call, lambda: os.close(os.open(path, os.O_CREAT)))
        for index in range(1 if IS_CONTROL else 3):
            time.sleep(interval_seconds)
            if index == 1:
                try_call(os.unlink, remote_path)
            else:
                try_call(os.symlink, "target", remote_path)
        return str(call.result())


def run_case() -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        network = cluster.insert_proxies([0])
        a, b = cluster.get_mount_paths()
        for index in range(ATTEMPT_COUNT):
            (a / str(index)).mkdir()
            (a / f"{index}/other").exists()
        network.store.set_policy(Policy(delay_seconds=DELAY_SECONDS))
        with ThreadPoolExecutor(ATTEMPT_COUNT) as executor:
            outcomes = list(executor.map(
                lambda index: run_attempt(a / f"{index}/frame", b / f"{index}/frame",
                                          4 * DELAY_SECONDS * index / ATTEMPT_COUNT),
                range(ATTEMPT_COUNT)))
    failures = [outcome for outcome in outcomes if outcome != "ok"]
    print(f"{len(failures)} of {ATTEMPT_COUNT} opens failed: {set(failures)}")
    return bool(failures)


if __name__ == "__main__":
    run_and_exit(run_case)
