"""A partition of 3.8 s that drops only a mount's packets to the store fences the mount.

--control drops packets for 2.5 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import read_file, try_call
from case_faults import Proxy
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from fault_cluster import sleep_until
from scenarios.dropping_proxy import DroppingProxy, insert_dropping_proxy

PARTITION_SECONDS = 2.5 if IS_CONTROL else 3.8
ROUND_COUNT = 3


class OneWayProxy(DroppingProxy):
    """Drops only the packets that the mount sends."""

    def copy_bytes(self, source, target, is_request):
        (DroppingProxy if is_request else Proxy).copy_bytes(self, source, target, is_request)


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster, ThreadPoolExecutor() as executor:
        proxy = insert_dropping_proxy(cluster, [0], OneWayProxy)
        a, b = cluster.get_mount_paths()
        for index in range(ROUND_COUNT):
            writer = os.open(a / f"log-{index}", os.O_CREAT | os.O_WRONLY)
            os.listdir(a)
            time.sleep(0.1 * index)
            start_time = time.monotonic()
            proxy.set_dropping(True)
            time.sleep(0.5)
            # The leader's recall of the cached listing arrives on the connection of the renewal.
            executor.submit(os.mkdir, b / f"directory-{index}")
            sleep_until(start_time + PARTITION_SECONDS)
            proxy.set_dropping(False)
            sleep_until(start_time + 5.4)
            outcomes = [try_call(os.write, writer, b"accepted")]
            sleep_until(start_time + 7)
            outcomes += [try_call(os.fsync, writer), try_call(os.close, writer)]
            contents = read_file(b / f"log-{index}")
            print(f"write, fsync and close: {outcomes}; contents: {contents}; "
                  f"fences: {[fence['cause'] for fence in cluster.get_fences()]}")
            assert_correct(set(outcomes) == {"ok"})
            assert_correct(contents == b"accepted")


if __name__ == "__main__":
    run_and_exit(run_case)
