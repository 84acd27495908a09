"""One mount without a path to the array makes the leader recall every mount's grants."""

import os
import signal
import statistics
import time

import tcp_proxy
from case_faults import create_proxies
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def measure_latency(directory):
    """Returns the median milliseconds to write and close 64 KiB, once in every 250 ms."""
    data, durations = os.urandom(64 << 10), []
    for index in range(20):
        start_time = time.monotonic()
        (directory / f"frame-{index}").write_bytes(data)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.25)
    return 1000 * statistics.median(durations)


def run_case():
    """--control has the same partition, but the partitioned mount writes nothing."""
    with start_cluster(mounts=2, size="2G") as cluster:
        proxies, config_path = create_proxies(cluster, "block-")
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        cluster.start_process("mount-0", config_path)
        cluster.start()
        cut_path, healthy_path = cluster.get_mount_paths()
        latency_before = measure_latency(healthy_path)
        group = tcp_proxy.ProxyGroup(proxies.values())
        group.set_policy(tcp_proxy.BLACK_HOLE)
        if not IS_CONTROL:
            cluster.start_child("sh", "-c", 'echo line >"$0"', cut_path / "log")
        time.sleep(13)
        latency_after = measure_latency(healthy_path)
        recall_count = sum(
            server["counters"].get("metadata_server.grants_recalled", 0)
            for server in cluster.get_status()["metadata_servers"]
        )
        group.set_policy(tcp_proxy.FORWARD)
        time.sleep(2)
        print(
            f"healthy mount: median {latency_before:.1f} ms before the partition and "
            f"{latency_after:.1f} ms after; grants_recalled={recall_count} on an empty array"
        )
        assert_correct(recall_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
