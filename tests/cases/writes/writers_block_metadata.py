"""While the array is unreachable, 500 waiting writers block stat on their mount.

docs/promises.md says that metadata works on a mount that reaches the store but not the array.
"""

import contextlib
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from case_setup import assert_correct, run_and_exit, start_cluster
from harness import TIMEOUT_SECONDS
from tcp_proxy import FORWARD, HOLD

WRITER_COUNT = 500
DATA = os.urandom(1 << 20)


def write_file(descriptor):
    with contextlib.suppress(OSError), open(descriptor, "wb", buffering=0) as file:
        for _ in range(3):
            file.write(DATA)


def count_read_bytes(pid):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[1])


def is_answered_behind_writes(call, daemon_pid):
    """The kernel has one queue, so the call may wait only while the daemon reads the writes."""
    while True:
        byte_count = count_read_bytes(daemon_pid)
        if wait([call], 3).done:
            return call.exception() is None
        if count_read_bytes(daemon_pid) < byte_count + len(DATA):
            return False


def run_case():
    with start_cluster(mounts=2, size="3G") as cluster, ThreadPoolExecutor() as pool:
        # No writer may make room by failing.
        cluster.set_timers(operation_timeout=f"{2 * TIMEOUT_SECONDS:.0f}s")
        array = cluster.insert_proxies([0]).array
        a = cluster.get_mount_path(0)
        (cluster.get_mount_path(1) / "remote").touch()
        threads = [
            threading.Thread(
                target=write_file, args=(os.open(f"{a}/{index}", os.O_WRONLY | os.O_CREAT),)
            )
            for index in range(WRITER_COUNT)
        ]
        array.set_policy(HOLD)
        for thread in threads:
            thread.start()
        time.sleep(3)
        # No cache of this mount has that name.
        is_prompt = is_answered_behind_writes(pool.submit(os.stat, a / "remote"),
                                              cluster.get_pid("mount-0"))
        are_writers_waiting = all(thread.is_alive() for thread in threads)
        array.set_policy(FORWARD)
        for thread in threads:
            thread.join()
    assert_correct(is_prompt)
    assert are_writers_waiting


if __name__ == "__main__":
    run_and_exit(run_case)
