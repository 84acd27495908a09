"""If the replicas lose power while `lun move --attest-off` moves a witness, they never elect
a leader again.
"""

import os
import signal
import subprocess
import time

import harness
from administration import choose_address, edit_config
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, run_and_print, start_cluster
from progress import ProgressDeadline


def wait_for_log_text(path, offset, text, move):
    """Polls without sleeping, because the move takes a few milliseconds."""
    deadline = ProgressDeadline(harness.TIMEOUT_SECONDS)
    with open(path, "rb") as log:
        log.seek(offset)
        contents = b""
        while text not in contents:
            assert not move.poll(), f"`lun move` has failed with exit code {move.returncode}"
            assert deadline.get_remaining_seconds(), f"{path} does not contain {text}"
            contents += log.read()


def has_leader(cluster, timeout):
    deadline = time.monotonic() + timeout
    while not (leader := cluster.get_status()["leader"]) and time.monotonic() < deadline:
        time.sleep(0.2)
    return leader is not None


def run_case():
    with start_cluster(mounts=0, size="64M") as cluster:
        replica_names = cluster.get_names("metadata-")
        delays = [0.5] * 3 if IS_CONTROL else [0.0005, 0.001, 0.0002, 0.002, 0.004] * 3
        for index, delay in enumerate(delays, start=1):
            # The host of a block server dies for good, and a new one takes its LUNs.
            dead_name, new_name = f"block-{index}", f"block-{index + 1}"
            cluster.kill(dead_name)
            new_address = choose_address(cluster, index + 1)
            with edit_config(cluster) as config:
                server = config["block_servers"][1]
                server.update(name=new_name, address=new_address)
            cluster.start_server(new_name)
            arguments = [
                "lun",
                "move",
                *(lun["id"] for lun in server["luns"]),
                "--attest-off",
                dead_name,
            ]
            log_path = cluster.directory / "log" / f"{new_name}.log"
            log_size = log_path.stat().st_size
            pids = [cluster.get_pid(name) for name in replica_names]
            move = cluster.start_child(
                harness.ARENAFS,
                *arguments,
                "--config",
                cluster.config_path,
                stdout=subprocess.DEVNULL,
            )
            wait_for_log_text(log_path, log_size, b" is open", move)
            time.sleep(delay)
            # SIGSTOP halts the three replicas at the same moment, as a power loss does.
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            cluster.kill(*replica_names)
            move.kill()

            for name in replica_names:
                cluster.start_process(name)
            if not has_leader(cluster, timeout=harness.TIMEOUT_SECONDS):
                print(
                    f"attempt {index}: all replicas and both current block servers run, with no"
                    " leader"
                )
                run_and_print(cluster, *arguments, check=False)
                raise BugReproduced
            cluster.run_command(*arguments)
        print(f"the store recovered in {len(delays)} attempts")


if __name__ == "__main__":
    run_and_exit(run_case)
