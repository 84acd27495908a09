"""While the replicas reach no block server for 10 s, B's append revokes A's write lease. A drops
accepted data that is already durable on the array, and its close gives EIO instead of waiting.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_replicas import insert_watermark_proxies
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD


def append_record(path):
    with open(path, "ab", 0) as file:
        file.write(b"B1 ")


def run_case():
    """--control appends on B after the partition."""
    with start_cluster(mounts=2, size="256M") as cluster:
        a, b = cluster.get_mount_paths()
        proxies = insert_watermark_proxies(cluster)
        cluster.wait_until_writable(1)
        for path in (a, b):
            (path / "first").write_bytes(b"obtains a grant")
        descriptor = os.open(a / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        proxies.set_policy(BLACK_HOLE)
        os.write(descriptor, b"A1 ")
        # The first commit starts after commit_interval, and its reply waits for the watermark.
        time.sleep(1.5)
        os.write(descriptor, b"A2 ")
        with ThreadPoolExecutor() as executor:
            if not IS_CONTROL:
                executor.submit(append_record, b / "log")
            time.sleep(9)
            proxies.set_policy(FORWARD)
        if IS_CONTROL:
            append_record(b / "log")
        outcome = try_call(os.close, descriptor)
        contents = (b / "log").read_bytes()
        print(f"close: {outcome}; contents={contents}; fences={cluster.get_fences()}")
        assert_correct(outcome == "ok")
        assert_correct(contents == b"A1 A2 B1 ")


if __name__ == "__main__":
    run_and_exit(run_case)
