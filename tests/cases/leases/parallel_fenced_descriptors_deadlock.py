"""After a fence, concurrent futimens calls on many fenced descriptors deadlock the daemon.

Each takes one of the daemon's 64 threads, and waits for a GETLK that needs another one.
Every file also has a reader. The control has 10 descriptors.
"""

import os
import threading
import time

from c_library import LIBC
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, start_cluster

FILE_COUNT = 10 if IS_CONTROL else 300
TIMEOUT_SECONDS = 20


def update_times(cluster):
    paths = [cluster.get_mount_path(0) / f"frame-{index}" for index in range(FILE_COUNT)]
    descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]
    with cluster.pause_processes("mount-0"):
        time.sleep(8)
    cluster.wait_until_writable(0)
    for path in paths:
        os.open(path, os.O_RDONLY)
    threads = [threading.Thread(target=LIBC.futimens, args=(descriptor, None))
               for descriptor in descriptors]
    # Makes the requests arrive together.
    with cluster.pause_processes("mount-0"):
        for thread in threads:
            thread.start()
    for thread in threads:
        thread.join()


def run_case():
    with start_cluster(mounts=1) as cluster:
        process_id = os.fork()
        if process_id == 0:
            try:
                update_times(cluster)
                os._exit(0)
            finally:
                os._exit(2)
        deadline = time.monotonic() + 15 + TIMEOUT_SECONDS
        while (status := os.waitpid(process_id, os.WNOHANG))[0] == 0:
            if time.monotonic() > deadline:
                print(f"futimens hangs; fence_count={len(cluster.get_fences())}")
                cluster.kill("mount-0")
                os.waitpid(process_id, 0)
                raise BugReproduced
            time.sleep(0.1)
        assert status[1] == 0, f"the child has ended with status={status[1]}"
    print("every futimens has returned")


if __name__ == "__main__":
    run_and_exit(run_case)
