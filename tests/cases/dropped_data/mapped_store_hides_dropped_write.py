"""A store to another byte of the same page makes the mount forget a dropped write (P1, DD3).

A fence drops a record of 100 bytes, and its program sees no error. A later handle stores one byte
of the file's header through a mapping. The writeback of that page counts as a write of the dropped
range, so fsync succeeds. --control writes that byte with pwrite.
"""

import os
import subprocess
import sys

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from scenarios.later_writes import fails_with_eio
from tcp_proxy import FORWARD, HOLD

RECORD, RECORD_OFFSET = b"d" * 100, 1000
# The proxies need this process's interpreter lock, which a page fault would hold.
JOB_SOURCE = """
import mmap, os, sys
with open(sys.argv[1], "r+b", 0) as file:
    if sys.argv[2] == "True":
        file.write(b"x")
    else:
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] = ord("x")
"""


def run_case():
    with start_cluster(mounts=2, size="256M") as cluster:
        network = cluster.insert_proxies([0])
        path, remote_path = (mount / "index" for mount in cluster.get_mount_paths())
        path.write_bytes(b"s" * 8192)
        descriptor = os.open(path, os.O_WRONLY)
        network.array.set_policy(HOLD)
        os.pwrite(descriptor, RECORD, RECORD_OFFSET)
        cluster.run_command("fence", "mount-0")
        network.array.set_policy(FORWARD)
        cluster.wait_until_writable(0)
        assert fails_with_eio(os.close, descriptor)

        subprocess.run([sys.executable, "-c", JOB_SOURCE, path, str(IS_CONTROL)], check=True)
        with open(path, "r+b", 0) as file:
            is_reported = fails_with_eio(os.fsync, file)
        has_record = RECORD in remote_path.read_bytes()
        print(f"is_reported={is_reported} has_record={has_record}")
        assert_correct(is_reported or has_record)


if __name__ == "__main__":
    run_and_exit(run_case)
