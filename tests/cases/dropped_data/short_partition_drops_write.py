"""A partition of 3.8 s drops a mount's accepted write if another mount appends to the file. The
control drops packets for 2.5 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import read_file, try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import sleep_until
from scenarios.dropping_proxy import insert_dropping_proxy

PARTITION_SECONDS = 2.5 if IS_CONTROL else 3.8


def run_case():
    with start_cluster(mounts=3, size="64M") as cluster, ThreadPoolExecutor() as executor:
        proxy = insert_dropping_proxy(cluster, [0])
        a, b, _ = cluster.get_mount_paths()
        writer = os.open(a / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        other_writer = os.open(b / "log", os.O_WRONLY | os.O_APPEND)
        os.write(writer, b"A1 ")
        os.fsync(writer)
        os.write(writer, b"A2 ")
        time.sleep(0.5)
        start_time = time.monotonic()
        proxy.set_dropping(True)
        append = executor.submit(try_call, os.write, other_writer, b"B1 ")
        time.sleep(0.5)
        # Any other request of the mount delays the commit on their shared connection.
        executor.submit(try_call, os.stat, a / "absent")
        fsync = executor.submit(try_call, os.fsync, writer)
        sleep_until(start_time + PARTITION_SECONDS)
        proxy.set_dropping(False)
        outcomes = [fsync.result(), append.result(), try_call(os.close, writer),
                    try_call(os.close, other_writer)]
        contents = read_file(b / "log")
        print(f"fsync, append and closes: {outcomes}; contents: {contents}")
        assert_correct(set(outcomes) == {"ok"})
        assert_correct(contents == b"A1 A2 B1 ")


if __name__ == "__main__":
    run_and_exit(run_case)
