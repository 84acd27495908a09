"""While the array is unreachable, 500 waiting writers block stat on their mount.

docs/promises.md says that metadata works on a mount that reaches the store but not the array.
"""

import contextlib
import os
import threading
import time

from case_setup import assert_correct, run_and_exit, start_cluster
from harness import TIMEOUT_SECONDS
from tcp_proxy import FORWARD, HOLD

WRITER_COUNT = 500
DATA = os.urandom(1 << 20)


def write_file(descriptor):
    with contextlib.suppress(OSError), open(descriptor, "wb", buffering=0) as file:
        for _ in range(3):
            file.write(DATA)


def is_stat_prompt(path):
    """The kernel has one queue, so the first calls can wait while the daemon copies 500 MiB."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (start_time := time.monotonic()) < deadline:
        caller = threading.Thread(target=os.stat, args=(path,))
        caller.start()
        caller.join(deadline - start_time)
        duration = time.monotonic() - start_time
        print(f"stat of the root during the outage: {duration:.3f} s")
        if duration <= 3 and not caller.is_alive():
            return True
    return False


def run_case():
    with start_cluster(mounts=2, size="3G") as cluster:
        # No writer may make room by failing.
        cluster.set_timers(operation_timeout=f"{2 * TIMEOUT_SECONDS:.0f}s")
        array = cluster.insert_proxies([0]).array
        a = cluster.get_mount_path(0)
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
        is_prompt = is_stat_prompt(a)
        are_writers_waiting = all(thread.is_alive() for thread in threads)
        array.set_policy(FORWARD)
        for thread in threads:
            thread.join()
    assert_correct(is_prompt)
    assert are_writers_waiting


if __name__ == "__main__":
    run_and_exit(run_case)
