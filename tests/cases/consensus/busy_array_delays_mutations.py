"""Ordinary writers on a busy array slow down every `mkdir` of another mount, because each commit
waits in the array's queue. The control has no writers.
"""

import os
import statistics
import threading
import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


def measure_median_latency(directory):
    directory.mkdir()
    latencies = []
    end_time = time.monotonic() + 4
    while (start_time := time.monotonic()) < end_time:
        (directory / str(len(latencies))).mkdir()
        latencies.append(time.monotonic() - start_time)
    print(f"{directory.name}: {len(latencies) / 4} calls/s, "
          f"median={statistics.median(latencies) * 1000:.1f} ms")
    return statistics.median(latencies)


def write_frames(path, stop_event):
    data = os.urandom(MIB)
    while not stop_event.is_set():
        path.write_bytes(data)


def run_case():
    with start_cluster(mounts=2, block_servers=1, size="1G") as cluster:
        creator, writer = cluster.get_mount_paths()
        cluster.preload_library("libslow_disk.so", ["block-0"], ARENAFS_DISK_MODE="direct",
                                ARENAFS_DISK_BYTES_PER_SECOND="50000000")
        idle_latency = measure_median_latency(creator / "idle")
        stop_event = threading.Event()
        threads = [threading.Thread(target=write_frames, args=(writer / str(index), stop_event))
                   for index in range(0 if IS_CONTROL else 4)]
        for thread in threads:
            thread.start()
        try:
            busy_latency = measure_median_latency(creator / "busy")
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        assert_correct(busy_latency <= 3 * idle_latency)


if __name__ == "__main__":
    run_and_exit(run_case)
