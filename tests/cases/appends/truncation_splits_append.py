"""open(O_TRUNC) takes effect inside a large append, and leaves the end of a record."""

import os
import threading
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


RECORD_SIZE = 8 << 20
ROUND_COUNT = 20


def run_case():
    """The control truncates with truncate(2), which takes the kernel's inode lock."""
    sizes = []
    with start_mounts("--size", "1G") as (_, mount_a, mount_b):
        record = b"A" * RECORD_SIZE
        for index in range(ROUND_COUNT):
            log = os.open(mount_a + "/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT | os.O_TRUNC)
            appender = threading.Thread(target=os.write, args=(log, record))
            appender.start()
            time.sleep(0.0003 * index)
            if IS_CONTROL:
                os.truncate(mount_a + "/log", 0)
            else:
                os.close(os.open(mount_a + "/log", os.O_WRONLY | os.O_TRUNC))
            appender.join()
            os.close(log)
            sizes.append(os.stat(mount_b + "/log").st_size)
    wrong_sizes = [size for size in sizes if size not in (0, RECORD_SIZE)]
    print(f"sizes other than 0 and {RECORD_SIZE} in {ROUND_COUNT} rounds: {wrong_sizes}")
    assert_correct(not wrong_sizes)


if __name__ == "__main__":
    run_and_exit(run_case)
