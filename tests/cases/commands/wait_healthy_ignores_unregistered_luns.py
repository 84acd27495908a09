"""`wait-healthy` prints "every LUN is open" although no block server of the deployment has ever
started.
"""

import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=0, size="64M") as cluster:
        # A new deployment: freshly formatted storage, and servers that are started by hand.
        cluster.stop()
        cluster.run_command("format", "--force")
        names = ["metadata-0", "metadata-1", "metadata-2"]
        for name in names + (["block-0", "block-1"] if IS_CONTROL else []):
            cluster.start_process(name)
        health = run_and_print(cluster, "wait-healthy", "--timeout", "15s", check=False)
        if IS_CONTROL:
            time.sleep(3)
        states = {
            server["name"]: server["state"] for server in cluster.get_status()["block_servers"]
        }
        print("block servers:", states)
        assert_correct(health.returncode != 0 or set(states.values()) == {"open"})


if __name__ == "__main__":
    run_and_exit(run_case)
