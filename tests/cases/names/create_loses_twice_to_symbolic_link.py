"""open(O_CREAT) gives ESTALE if B creates a symbolic link after each of the call's two lookups.

A proxy holds each create of A until B has made the link. The path leads through a third mount,
whose pause delays the second lookup until B has removed it again. --control creates the link once.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

OPEN_BUG = "J23"
STEP_SECONDS = 0.15


def run_case() -> None:
    with start_cluster(mounts=3, size="64M") as cluster, ThreadPoolExecutor(2) as executor:
        network = cluster.insert_proxies([0])
        a, b, c = cluster.get_mount_paths()
        (b / "shot").mkdir()
        (b / "detour").symlink_to(a / "shot")

        def hold_create() -> None:
            for _ in range(3):
                assert not os.path.lexists(a / "shot/frame")
            network.store.set_policy(HOLD)

        def win_race() -> None:
            creation = executor.submit(os.symlink, "target", b / "shot/frame")
            time.sleep(STEP_SECONDS)
            network.store.set_policy(FORWARD)
            creation.result()

        hold_create()
        call = executor.submit(try_call,
                               lambda: os.close(os.open(c / "detour/frame", os.O_CREAT)))
        time.sleep(STEP_SECONDS)
        with cluster.pause_processes("mount-2"):
            win_race()
            time.sleep(STEP_SECONDS)
            if not IS_CONTROL:
                (b / "shot/frame").unlink()
                hold_create()
        if not IS_CONTROL:
            time.sleep(STEP_SECONDS)
            win_race()
        outcome = call.result()
    print(f"{outcome=}")
    assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
