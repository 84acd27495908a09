"""A deleted file that no process has open gives EDQUOT to another mount, for as long as the last
commit of its killed writer is in flight.

--control does not delay that commit.
"""

import multiprocessing
import signal
import threading
from multiprocessing.synchronize import Event
from pathlib import Path

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

# Exceeds the leader's grace period and its wait for a report.
REMAINING_OUTAGE_SECONDS = 2


def overwrite_file(path: Path, written: Event) -> None:
    with open(path, "r+b", 0) as file:
        file.write(b"x")
        written.set()
        signal.pause()


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        network = cluster.insert_proxies([0])
        holder_path, writer_path = (path / "scratch" for path in cluster.get_mount_paths())
        holder_path.mkdir()
        cluster.run_command("quota", "set", "/scratch", "--bytes", MIB)
        write_file(holder_path / "old", bytes(MIB))
        if not IS_CONTROL:
            network.array.set_policy(HOLD)
        written = multiprocessing.Event()
        job = multiprocessing.Process(target=overwrite_file, args=(holder_path / "old", written))
        job.start()
        written.wait()
        job.kill()
        job.join()
        (writer_path / "old").unlink()
        recovery = threading.Timer(REMAINING_OUTAGE_SECONDS, network.array.set_policy, [FORWARD])
        recovery.start()
        outcome = try_call(write_file, writer_path / "new", bytes(MIB))
        recovery.join()
        print(f"write: {outcome}")
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
