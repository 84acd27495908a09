"""While the array is unreachable, 500 waiting writers block stat on their mount.

docs/promises.md says that metadata works on a mount that reaches the store but not the array.
"""

import contextlib
import os
import threading
import time

from case_setup import assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD


WRITER_COUNT = int(os.environ.get("WRITER_COUNT", 500))
OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", 20))
DATA = os.urandom(1 << 20)


def write_file(descriptor):
    with contextlib.suppress(OSError), open(descriptor, "wb", buffering=0) as file:
        for _ in range(3):
            file.write(DATA)


def run_case():
    with start_cluster(mounts=2, size="3G") as cluster:
        array = cluster.insert_proxies([0]).array
        a = cluster.get_mount_path(0)
        threads = [
            threading.Thread(
                target=write_file, args=(os.open(f"{a}/{index}", os.O_WRONLY | os.O_CREAT),)
            )
            for index in range(WRITER_COUNT)
        ]
        array.set_policy(HOLD)
        threading.Timer(OUTAGE_SECONDS, array.set_policy, [FORWARD]).start()
        for thread in threads:
            thread.start()
        time.sleep(3)
        start_time = time.monotonic()
        os.stat(a)
        duration = time.monotonic() - start_time
        for thread in threads:
            thread.join()
    print(f"stat of the root during an array outage of {OUTAGE_SECONDS} s: {duration:.3f} s")
    assert_correct(duration <= 3)


if __name__ == "__main__":
    run_and_exit(run_case)
