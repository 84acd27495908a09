"""While one block server is paused, the open of a file that needs no array waits for it.

Faults wait in 30 files, and each of those files is opened again. These opens take all permits for
invalidations, which every open of a file that has ever had pages now needs.
The control has 10 such files.
"""

import os
import threading
import time

from case_calls import write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

FILE_COUNT = 10 if IS_CONTROL else 30
FILE_SIZE = 16 * KIB
PAUSE_SECONDS = 8


def open_and_close(path):
    os.close(os.open(path, os.O_RDONLY))


def send_file(descriptor):
    with open("/dev/null", "wb") as sink:
        os.sendfile(sink.fileno(), descriptor, 0, FILE_SIZE)


def start_threads(function, arguments):
    threads = [threading.Thread(target=function, args=[argument]) for argument in arguments]
    for thread in threads:
        thread.start()
    time.sleep(1)
    return threads


def run_case():
    with start_cluster(mounts=2) as cluster:
        a, b = cluster.get_mount_paths()
        names = [f"texture-{index}" for index in range(FILE_COUNT)]
        for name in (*names, "library"):
            write_file(b / name, os.urandom(FILE_SIZE))
        with open(a / "library", "rb") as file:
            send_file(file.fileno())
        descriptors = [os.open(a / name, os.O_RDONLY) for name in names]
        cluster.pause(*cluster.get_names("block-"))
        timer = threading.Timer(PAUSE_SECONDS, cluster.resume, cluster.get_names("block-"))
        timer.start()
        threads = start_threads(send_file, descriptors)
        threads += start_threads(open_and_close, [a / name for name in names])
        start_time = time.monotonic()
        open_and_close(a / "library")
        seconds = time.monotonic() - start_time
        for thread in (timer, *threads):
            thread.join()
        for descriptor in descriptors:
            os.close(descriptor)
    print(f"the open of an unrelated file took {seconds:.2f} s")
    assert_correct(seconds <= 3)


if __name__ == "__main__":
    run_and_exit(run_case)
