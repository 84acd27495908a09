"""A mount with an accepted write cannot reach the array for 10 s. On another mount, a truncation to
zero through an O_RDWR descriptor is killed while it waits for the page lease. Its requests must
stop announcing an erasure, or the write is dropped after 6 s although the file is not truncated.
"""

import os
import signal
import time

from case_setup import KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent
from tcp_proxy import FORWARD, HOLD

KILL_DELAY_SECONDS = 1
OUTAGE_SECONDS = 10


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        path, other_path = (mount / "log" for mount in cluster.get_mount_paths())
        writer, truncator = FileAgent(cluster), FileAgent(cluster)
        descriptor = writer.create_file(path, "synced", KIB)
        truncator_id = truncator.run_call("getpid")
        other_descriptor = truncator.run_call("open", other_path, os.O_RDWR)
        network.array.set_policy(HOLD)
        writer.run_call("write_data", descriptor, "accepted", KIB)
        truncator.start_call("ftruncate", other_descriptor, 0)
        time.sleep(KILL_DELAY_SECONDS)
        os.kill(truncator_id, signal.SIGKILL)
        time.sleep(OUTAGE_SECONDS - KILL_DELAY_SECONDS)
        network.array.set_policy(FORWARD)
        error_number = writer.try_call("close", descriptor).error_number
        size = os.stat(other_path).st_size
        print(f"{error_number=} {size=}")
        assert_correct(error_number == 0 and size == 2 * KIB)


if __name__ == "__main__":
    run_and_exit(run_case)
