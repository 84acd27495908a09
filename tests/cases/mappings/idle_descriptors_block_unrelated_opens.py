"""While one mount cannot reach the array, a healthy mount cannot open unrelated files (R11, R3).

A process on A has read 24 logs once, keeps them open with O_RDONLY, and makes no further call. B
appends to them, and loses the array. A's polls of their sizes wait for page leases, and hold
all 16 permits for refreshes. Every call on A that meets a size or a mode that another mount has
changed now waits, here for a frame that the healthy mount C has closed. --control has 8 logs.
"""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from case_calls import read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

FILE_COUNT = 8 if IS_CONTROL else 24
# A mount polls the sizes of its open files once per second.
POLL_WAIT_SECONDS = 3
READ_TIMEOUT_SECONDS = 20


def run_case():
    with start_cluster(mounts=3, size="256M", paths=2) as cluster, ThreadPoolExecutor() as pool:
        network = cluster.insert_proxies([1])
        mount_a, mount_b, mount_c = cluster.get_mount_paths()
        write_file(mount_c / "frame", b"draft")
        assert read_file(mount_a / "frame") == b"draft"
        (mount_b / "logs").mkdir()
        writers, readers = [], []
        for index in range(FILE_COUNT):
            writers.append(os.open(mount_b / f"logs/{index}",
                                   os.O_WRONLY | os.O_CREAT | os.O_APPEND))
            os.write(writers[-1], b"first\n")
            os.fsync(writers[-1])
            readers.append(os.open(mount_a / f"logs/{index}", os.O_RDONLY))
            # Before Linux 6.6, the `read` of `tail -f` is enough.
            with mmap.mmap(readers[-1], 0, prot=mmap.PROT_READ) as mapping:
                assert mapping[:] == b"first\n"

        def append_lines(writer):
            os.write(writer, b"second\n")
            os.fsync(writer)
            os.write(writer, b"third\n")

        list(pool.map(append_lines, writers))
        network.array.set_policy(HOLD)
        time.sleep(POLL_WAIT_SECONDS)
        write_file(mount_c / "frame", b"final frame")
        start_time = time.monotonic()
        reading = pool.submit(read_file, mount_a / "frame")
        is_answered = reading in wait([reading], READ_TIMEOUT_SECONDS).done
        print(f"is_answered={is_answered} after {time.monotonic() - start_time:.1f} s")
        network.array.set_policy(FORWARD)
        assert reading.result() == b"final frame"
        for descriptor in writers + readers:
            os.close(descriptor)
    assert_correct(is_answered)


if __name__ == "__main__":
    run_and_exit(run_case)
