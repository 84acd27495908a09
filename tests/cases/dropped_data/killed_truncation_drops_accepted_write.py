"""A mount with an accepted write cannot reach the array for 12 s. On another mount, a truncation to
zero is killed after 1 s and has no effect, and an append follows. The append inherits the
truncation's position in the lease queue, so the write is dropped after 6 s instead of 42 s.

--control starts no truncation.
"""

import os
import subprocess
import time

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from tcp_proxy import FORWARD, HOLD

OUTAGE_SECONDS = 12


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        path, other_path = (mount / "log" for mount in cluster.get_mount_paths())
        writer = FileAgent(cluster)
        descriptor = writer.create_file(path, "synced", KIB)
        network.array.set_policy(HOLD)
        writer.run_call("write_data", descriptor, "accepted", KIB)
        truncation = "" if IS_CONTROL else "timeout --foreground -s KILL 1 sh -c ': > log'; "
        with subprocess.Popen(truncation + "echo >> log", shell=True, cwd=other_path.parent):
            time.sleep(OUTAGE_SECONDS)
            network.array.set_policy(FORWARD)
        error_number = writer.try_call("close", descriptor).error_number
        size = os.stat(other_path).st_size
        print(f"{error_number=} {size=}")
        assert size > KIB, "the truncation took effect"
        assert_correct(error_number == 0 and size == 2 * KIB + 1)


if __name__ == "__main__":
    run_and_exit(run_case)
