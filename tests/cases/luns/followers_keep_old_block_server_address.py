"""After `lun move` to the same name at a new address, the death of the leader stops the store for
good.
"""

import signal
import subprocess
import time

from administration import choose_address, edit_config
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


ELECTION_TIMEOUT_SECONDS = 25


def run_case():
    with start_cluster(mounts=1, block_servers=1, size="64M") as cluster:
        mount = cluster.get_mount_path(0)
        (mount / "frame").write_bytes(b"data")

        # docs/operations.md: "The new block server can be ... the old name at a new address."
        # The control performs the same steps and keeps the address.
        cluster.kill("block-0", signal_number=signal.SIGTERM)
        new_address = choose_address(cluster, 2)
        with edit_config(cluster) as config:
            server = config["block_servers"][0]
            if not IS_CONTROL:
                server["address"] = new_address
        cluster.start_process("block-0")
        run_and_print(cluster, "lun", "move", *(lun["id"] for lun in server["luns"]), check=True)
        run_and_print(cluster, "wait-healthy", check=True)
        (mount / "second_frame").write_bytes(b"data")

        leader = cluster.get_leader()
        cluster.kill(leader)
        print(f"killed the leader {leader}; two replicas and the block server still run")
        deadline = time.monotonic() + ELECTION_TIMEOUT_SECONDS
        while not (new_leader := cluster.get_status()["leader"]) and time.monotonic() < deadline:
            time.sleep(0.5)
        result = subprocess.run(
            ["timeout", "15", "mkdir", mount / "directory"], capture_output=True, text=True
        )
        print(f"leader={new_leader}, mkdir exit code {result.returncode} {result.stderr.strip()}")
        if new_leader is None:
            run_and_print(cluster, "status", check=False)
        assert_correct(new_leader is not None)
        assert_correct(result.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
