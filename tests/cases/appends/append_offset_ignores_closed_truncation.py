"""The offset after an append ignores a truncation that another mount has closed (D1; beyond N23).

A has loaded a page of a log. B truncates it, and needs 1 s to commit its next write, during which A
calls stat. After B's close, A opens the log and appends: its offset is above the end of the file,
because no refresh asks for the page lease again for 6 s. --control keeps the array.
"""

import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

OPEN_BUG = "N23"


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([1])
        path, remote_path = (mount / "log" for mount in cluster.get_mount_paths())
        remote_path.write_bytes(b"i" * 20000)
        with open(path, "rb", 0) as reader:
            os.sendfile(os.memfd_create("output"), reader.fileno(), 0, 1)
            with open(os.open(remote_path, os.O_WRONLY), "wb", 0) as writer:
                network.array.set_policy(FORWARD if IS_CONTROL else HOLD)
                writer.truncate(0)
                writer.write(b"first\n")
                path.stat()
                time.sleep(1)
                network.array.set_policy(FORWARD)
            time.sleep(1)
            descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
            os.write(descriptor, b"second\n")
            offset = os.lseek(descriptor, 0, os.SEEK_CUR)
            os.close(descriptor)
        size = remote_path.stat().st_size
        print(f"offset={offset} size={size}")
        assert_correct(offset == size)


if __name__ == "__main__":
    run_and_exit(run_case)
