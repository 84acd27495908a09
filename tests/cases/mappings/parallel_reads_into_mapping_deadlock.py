"""100 threads that read into one shared mapping deadlock the daemon.

Each read takes one of the daemon's 64 threads, and waits for a writeback that needs another one.
The control reads into anonymous memory.
"""

import ctypes
import os
import threading
import time

from c_library import LIBC
from case_calls import map_shared, read_file, write_file
from case_setup import IS_CONTROL, KIB, BugReproduced, assert_correct, run_and_exit, start_cluster

THREAD_COUNT = 100
PART_SIZE = 256 * KIB
FILE_SIZE = THREAD_COUNT * PART_SIZE
TIMEOUT_SECONDS = 25


def copy_file(cluster, directory):
    source = os.open(directory / "source", os.O_RDONLY)
    target = os.open(directory / "target", os.O_RDWR | os.O_CREAT)
    os.ftruncate(target, FILE_SIZE)
    address = map_shared(target, FILE_SIZE)
    buffer = ctypes.create_string_buffer(FILE_SIZE)
    destination = ctypes.addressof(buffer) if IS_CONTROL else address
    threads = [
        threading.Thread(target=LIBC.pread, args=(
            source, ctypes.c_void_p(destination + offset), ctypes.c_size_t(PART_SIZE),
            ctypes.c_long(offset)))
        for offset in range(0, FILE_SIZE, PART_SIZE)]
    # A latency spike of the array, so that all reads are in flight together.
    ctypes.memset(address, 0, FILE_SIZE)
    os.fsync(target)
    cluster.pause(*cluster.get_names("block-"))
    for thread in threads:
        thread.start()
    time.sleep(1)
    threading.Timer(1, cluster.resume, cluster.get_names("block-")).start()
    os.fsync(target)
    for thread in threads:
        thread.join()
    if IS_CONTROL:
        ctypes.memmove(address, buffer, FILE_SIZE)
    os.fsync(target)


def run_case():
    with start_cluster(mounts=2) as cluster:
        a, b = cluster.get_mount_paths()
        data = os.urandom(FILE_SIZE)
        write_file(b / "source", data)
        process_id = os.fork()
        if process_id == 0:
            try:
                copy_file(cluster, a)
            finally:
                os._exit(0)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while os.waitpid(process_id, os.WNOHANG)[0] == 0:
            if time.monotonic() > deadline:
                thread_count = len(os.listdir(f"/proc/{cluster.get_pid('mount-0')}/task"))
                print(f"the copy hangs; daemon thread_count={thread_count}; "
                      f"fences: {cluster.get_fences()}")
                cluster.kill("mount-0")
                os.waitpid(process_id, 0)
                raise BugReproduced
            time.sleep(0.1)
        is_equal = read_file(b / "target") == data
    print(f"the copy has ended; is_equal={is_equal}")
    assert_correct(is_equal)


if __name__ == "__main__":
    run_and_exit(run_case)
