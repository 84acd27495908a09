"""While reads alone saturate the array, the watermark waits in the device's queue, so a killed
leader is replaced only after the leases have lapsed. The control keeps the leader.
"""

import os
import threading
import time

from administration import edit_config
from case_calls import MutationProbe
from case_faults import FaultyDisk
from case_setup import (IS_CONTROL, KIB, MIB, assert_correct, create_cluster_with_cleanups,
                        run_and_exit)

READER_COUNT = 48
# The device needs this long for each read of data, and serves all LUNs from one queue.
READ_SECONDS = 0.125


class DeviceQueue:
    def __init__(self):
        self.lock = threading.Lock()
        self.idle_time = 0
        self.is_slow = False

    def wait_for_turn(self, length):
        with self.lock:
            duration = READ_SECONDS if self.is_slow and length > 8 * KIB else 0
            end_time = self.idle_time = max(self.idle_time, time.monotonic()) + duration
        time.sleep(max(0, end_time - time.monotonic()))


class QueuedDisk(FaultyDisk):
    queue = DeviceQueue()

    def read_range(self, offset, length):
        self.queue.wait_for_turn(length)
        return super().read_range(offset, length)

    def write_range(self, offset, data):
        self.queue.wait_for_turn(0)
        super().write_range(offset, data)


def read_file_in_chunks(path, stop_event):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        for offset in reversed(range(0, MIB, 128 * KIB)):
            if not stop_event.is_set():
                os.pread(descriptor, 4 * KIB, offset)
    except OSError as error:
        print(f"{path}: {error}")
    finally:
        os.close(descriptor)


def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=5, size="1G", block_servers=1)
        cluster.run_command("scrub", "pause", check=False)
        for index in range(READER_COUNT):
            (cluster.get_mount_path(index % 4) / f"frame-{index}").write_bytes(os.urandom(MIB))
        cluster.stop()
        with edit_config(cluster) as config:
            for lun in config["block_servers"][0]["luns"]:
                lun["direct_io"] = True
        for path in cluster.get_lun_paths():
            cleanups.callback(QueuedDisk(str(path)).unmount)
        cluster.start()
        leader = cluster.get_leader()

        QueuedDisk.queue.is_slow = True
        stop_event = threading.Event()
        readers = [threading.Thread(target=read_file_in_chunks, args=(
            cluster.get_mount_path(index % 4) / f"frame-{index}", stop_event))
            for index in range(READER_COUNT)]
        for reader in readers:
            reader.start()
        # A probe must pass the queue of 4 s, which must then drain.
        time.sleep(10)
        probe = MutationProbe(cluster.get_mount_path(4))
        if not IS_CONTROL:
            cluster.kill(leader)
        kill_time = time.monotonic()
        cluster.get_leader()
        print(f"a leader answered after {time.monotonic() - kill_time:.1f} s")
        time.sleep(1)
        probe.stop_calls()
        QueuedDisk.queue.is_slow = False
        stop_event.set()
        for reader in readers:
            reader.join()
        assert_correct(not probe.error_names)


if __name__ == "__main__":
    run_and_exit(run_case)
