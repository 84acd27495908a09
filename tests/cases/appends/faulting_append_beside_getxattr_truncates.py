"""A container's io_uring append that gives EFAULT erases B's closed records, if another thread
reads security.capability meanwhile (P1). The control leaves the getxattr out.
"""

import errno
import os
import threading
import time

from case_calls import read_file, try_call
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, assert_correct, run_and_exit
from scenarios.io_uring_writes import submit_write

RECORD_COUNT = 50


def is_data_lost() -> bool:
    with start_cluster_for_container(mounts=2, size="64M") as cluster:
        path_a, path_b = (mount / "render.log" for mount in cluster.get_mount_paths())
        descriptor = os.open(path_a, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT)

        def append_records() -> None:
            for _ in range(RECORD_COUNT):
                with open(path_b, "ab") as file:
                    file.write(b"record\n")

        def read_capabilities() -> None:
            while appender.is_alive() and not IS_CONTROL:
                try_call(os.getxattr, descriptor, "security.capability")
                time.sleep(0.001)

        appender = threading.Thread(target=append_records)
        reader = threading.Thread(target=read_capabilities)
        appender.start()
        reader.start()
        while appender.is_alive():
            result = submit_write(descriptor, address=0, length=4096)
            assert result == -errno.EFAULT, f"the append returned {result=}"
        reader.join()
        os.close(descriptor)
        record_count = read_file(path_b).count(b"record\n")
    print(f"{record_count} of {RECORD_COUNT} closed records remain")
    return record_count != RECORD_COUNT


def run_case():
    assert_correct(not is_data_lost())


if __name__ == "__main__":
    run_and_exit(run_case)
