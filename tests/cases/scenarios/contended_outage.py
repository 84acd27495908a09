"""A mount with an accepted append cannot reach the array, while another one appends to the file."""

import os
import time

from case_setup import KIB, assert_correct, start_cluster
from file_agent import FileAgent
from tcp_proxy import FORWARD, HOLD


def check_contended_outage(outage_seconds: float, **timers: str) -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        if timers:
            cluster.set_timers(**timers)
        network = cluster.insert_proxies([0])
        path, other_path = (mount / "log" for mount in cluster.get_mount_paths())
        writer, appender = FileAgent(cluster), FileAgent(cluster)
        descriptor = writer.create_file(path, "synced", KIB)
        other_descriptor = appender.run_call("open", other_path, os.O_WRONLY | os.O_APPEND)
        network.array.set_policy(HOLD)
        writer.run_call("write_data", descriptor, "accepted", KIB)
        appender.start_call("write_data", other_descriptor, "appended", KIB)
        time.sleep(outage_seconds)
        network.array.set_policy(FORWARD)
        assert appender.wait_for_outcome().value == KIB
        appender.run_call("close", other_descriptor)
        error_number = writer.try_call("close", descriptor).error_number
        size = other_path.stat().st_size
        print(f"{error_number=} {size=}")
        assert_correct(error_number == 0 and size == 3 * KIB)
