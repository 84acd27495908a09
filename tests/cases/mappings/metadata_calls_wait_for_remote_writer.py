"""Calls that load no page wait for another mount's stalled writer, or revoke its lease (R11, PG4).

A has loaded a page of each file, and keeps its descriptor. B resizes the files, writes again, and
loses the array. A's `stat`, `open`, `chmod` and `chown` must not wait, also beside page loads that
do. `lseek` may wait only after a truncation. Each size must be the committed one, and B must keep
its accepted data. --control keeps the array.
"""

import itertools
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from case_calls import read_file, try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

INITIAL_DATA = b"i" * 10000
# More than twice the handover timeout.
MIN_OUTAGE_SECONDS = 14
CALL_TIMEOUT_SECONDS = 30


class SharedFile:
    def __init__(self, mounts, flags, size, has_load):
        self.path, self.remote_path = (mount / f"{flags}-{size}-{has_load}" for mount in mounts)
        self.size, self.has_load = size, has_load
        self.remote_path.write_bytes(INITIAL_DATA)
        self.writer = os.open(self.remote_path, os.O_WRONLY)
        self.reader = os.open(self.path, flags)
        assert self.load_byte() == b"i"

    def load_byte(self):
        with open(os.memfd_create("copy"), "rb") as copy, \
                mmap.mmap(self.reader, 1, prot=mmap.PROT_READ) as mapping:
            # The page fault is inside a system call, so it releases the interpreter's lock.
            os.pwrite(copy.fileno(), mapping, 0)
            return copy.read()

    def resize_remotely(self):
        os.ftruncate(self.writer, self.size)
        os.pwrite(self.writer, b"w", 0)

    def seek_to_end(self):
        return os.lseek(self.reader, 0, os.SEEK_END)

    def list_sizes(self):
        sizes = [os.stat(self.path).st_size]
        if self.size > len(INITIAL_DATA):
            sizes.append(self.seek_to_end())
        os.fchmod(self.reader, 0o640)
        os.chown(self.path, 1, 1)
        os.close(os.open(self.path, os.O_RDONLY))
        return sizes + [os.fstat(self.reader).st_size]


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster, ThreadPoolExecutor(32) as pool:
        network = cluster.insert_proxies([1])
        mounts = cluster.get_mount_paths()
        files = [SharedFile(mounts, *variant) for variant in itertools.product(
            (os.O_RDONLY, os.O_RDWR), (5000, 20000), (False, True))]
        network.array.set_policy(FORWARD if IS_CONTROL else HOLD)
        end_time = time.monotonic() + MIN_OUTAGE_SECONDS
        for file in files:
            file.resize_remotely()
        loads = [pool.submit(file.load_byte) for file in files if file.has_load]
        time.sleep(1)
        calls = [pool.submit(file.list_sizes) for file in files]
        pending_calls = wait(calls, CALL_TIMEOUT_SECONDS).not_done
        seeks = [pool.submit(file.seek_to_end) for file in files]
        time.sleep(max(0, end_time - time.monotonic()))
        network.array.set_policy(FORWARD)
        outcomes = [try_call(os.close, file.writer) for file in files]
        print(f"pending_calls={[call in pending_calls for call in calls]} outcomes={outcomes}")
        assert_correct(not pending_calls and set(outcomes) == {"ok"})
        assert_correct(all(load.result() in (b"i", b"w") for load in loads))
        for file, call, seek in zip(files, calls, seeks):
            assert_correct({*call.result(), seek.result()} == {file.size})
            expected = (b"w" + INITIAL_DATA[1:file.size]).ljust(file.size, b"\0")
            with mmap.mmap(file.reader, 0, prot=mmap.PROT_READ) as mapping:
                assert_correct(mapping[:] == expected == read_file(file.remote_path))
            os.close(file.reader)


if __name__ == "__main__":
    run_and_exit(run_case)
