"""While the array is unreachable, 500 waiting writers block stat on their mount.

docs/promises.md says that metadata works on a mount that reaches the store but not the array.
"""

import contextlib
import os
import signal
import threading
import time

from case_faults import signal_block_servers
from case_setup import run_and_exit, start_mounts


WRITER_COUNT = int(os.environ.get("WRITER_COUNT", 500))
OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", 20))
DATA = os.urandom(1 << 20)


def write_file(descriptor):
    with contextlib.suppress(OSError), open(descriptor, "wb", buffering=0) as file:
        for _ in range(3):
            file.write(DATA)


def run_case():
    with start_mounts("--size", "3G") as (directory, a, b):
        threads = [
            threading.Thread(
                target=write_file, args=(os.open(f"{a}/{index}", os.O_WRONLY | os.O_CREAT),)
            )
            for index in range(WRITER_COUNT)
        ]
        signal_block_servers(directory, signal.SIGSTOP)
        threading.Timer(OUTAGE_SECONDS, signal_block_servers, [directory, signal.SIGCONT]).start()
        for thread in threads:
            thread.start()
        time.sleep(3)
        start_time = time.monotonic()
        os.stat(a)
        duration = time.monotonic() - start_time
        for thread in threads:
            thread.join()
    print(f"stat of the root during an array outage of {OUTAGE_SECONDS} s: {duration:.3f} s")
    return duration > 3


if __name__ == "__main__":
    run_and_exit(run_case)
