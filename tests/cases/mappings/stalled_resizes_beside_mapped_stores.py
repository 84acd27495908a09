"""Stores, loads and attribute changes on A, beside B's truncations and appends with stalls (PG2).

Each access is below the file's minimum size, so none may fail, and no store may be lost.
--control has no stalls.
"""

import mmap
import multiprocessing
import os
import random
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

MIN_SIZE = 10000
COUNTER_OFFSET = 9000
ROUND_COUNT = 16
JOIN_TIMEOUT_SECONDS = 90


def increment_counter(path, stop_event):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), MIN_SIZE) as mapping:
        expected = mapping[COUNTER_OFFSET]
        while not stop_event.wait(random.random() / 5):
            assert mapping[COUNTER_OFFSET] == expected
            mapping[COUNTER_OFFSET] = expected = (expected + 1) % 256


def send_file(path, stop_event):
    with open(path, "rb") as file, open(os.memfd_create("copy"), "r+b", 0) as copy:
        while not stop_event.wait(random.random() / 5):
            copy.seek(0)
            length = os.sendfile(copy.fileno(), file.fileno(), 0, 100 * MIN_SIZE)
            data = os.pread(copy.fileno(), length, 0)
            assert length >= MIN_SIZE and 0 not in data[COUNTER_OFFSET + 1:]


def change_attributes(path, stop_event):
    while not stop_event.wait(random.random() / 20):
        with open(path, "r+b", 0) as file:
            os.fchmod(file.fileno(), random.choice((0o600, 0o640)))
            os.utime(file.fileno())
            assert os.fstat(file.fileno()).st_size >= MIN_SIZE


def seek_to_end(path, stop_event):
    with open(path, "rb", 0) as file:
        while not stop_event.wait(random.random()):
            assert file.seek(0, os.SEEK_END) >= MIN_SIZE


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        network = cluster.insert_proxies([1])
        path, remote_path = (mount / "log" for mount in cluster.get_mount_paths())
        remote_path.write_bytes(b"i" * 2 * MIN_SIZE)
        stop_event = multiprocessing.Event()
        jobs = [multiprocessing.Process(target=function, args=(path, stop_event), daemon=True)
                for function in (increment_counter, send_file, change_attributes, seek_to_end)]
        for job in jobs:
            job.start()
        with open(remote_path, "ab", 0) as file:
            for index in range(ROUND_COUNT):
                network.array.set_policy(FORWARD if IS_CONTROL else HOLD)
                if index % 3 != 2:
                    file.truncate(MIN_SIZE)
                file.write(b"w" * random.randrange(1, MIN_SIZE))
                time.sleep(random.uniform(0.2, 1))
                network.array.set_policy(FORWARD)
                os.fsync(file.fileno())
                time.sleep(random.random() / 3)
        stop_event.set()
        for job in jobs:
            job.join(JOIN_TIMEOUT_SECONDS)
        exit_codes = [job.exitcode for job in jobs]
        print(f"exit_codes={exit_codes}")
        assert_correct(set(exit_codes) == {0})


if __name__ == "__main__":
    run_and_exit(run_case)
