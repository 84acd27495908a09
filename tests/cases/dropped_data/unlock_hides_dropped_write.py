"""An unlock succeeds although the write that it protects was dropped before it, without a fence.
The next holder of the lock reads the old bytes.
"""

import fcntl
import os
import time

from case_calls import read_file, try_call, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import BLACK_HOLE, FORWARD


def run_case():
    """--control has the same partition, but no second writer, so nothing is dropped."""
    with start_cluster(mounts=2, size="1G") as cluster:
        array = cluster.insert_proxies([0]).array
        a, b = (path / "table" for path in cluster.get_mount_paths())
        write_file(a, b"old old")
        descriptor = os.open(a, os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 3, 0)
        array.set_policy(BLACK_HOLE)
        os.pwrite(descriptor, b"new", 0)
        if IS_CONTROL:
            time.sleep(7)
        else:
            with open(b, "r+b", 0) as file:
                fcntl.lockf(file, fcntl.LOCK_EX, 3, 4)
                os.pwrite(file.fileno(), b"new", 4)
        array.set_policy(FORWARD)
        time.sleep(5)
        outcome = try_call(fcntl.lockf, descriptor, fcntl.LOCK_UN, 3, 0)
        contents = read_file(b)
        print(f"unlock: {outcome}, contents={contents}, close: {try_call(os.close, descriptor)}")
        assert_correct(outcome != "ok" or contents.startswith(b"new"))


if __name__ == "__main__":
    run_and_exit(run_case)
