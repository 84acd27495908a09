"""ftruncate succeeds after its descriptor has lost an earlier write, so the file is no prefix of
its changes.
"""

import ctypes
import os
import threading
import time

from c_library import LIBC
from case_calls import read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD


OLD_CONTENT = b"obsolete" * 512 + b"retained" * 512
NEW_CONTENT = b"retained" * 512
# Longer than the 6 s that a writer has for a commit when another mount waits.
OUTAGE_DURATION = 9


def run_case():
    """A moves the second half of a file to its start, and truncates. The control truncates after
    the outage.
    """
    with start_cluster(mounts=2, size="256M") as cluster:
        array = cluster.insert_proxies([0, 1]).array
        mount_a, mount_b = map(str, cluster.get_mount_paths())
        with open(mount_a + "/queue", "wb") as file:
            file.write(OLD_CONTENT)
        writer = os.open(mount_a + "/queue", os.O_WRONLY)
        other = os.open(mount_b + "/queue", os.O_WRONLY)
        array.set_policy(HOLD)
        timer = threading.Timer(OUTAGE_DURATION, array.set_policy, [FORWARD])
        timer.start()
        os.pwrite(writer, NEW_CONTENT, 0)
        # Needs the write lease, and changes no byte.
        competitor = threading.Thread(target=os.posix_fallocate, args=(other, 0, 1))
        competitor.start()
        time.sleep(OUTAGE_DURATION + 5 if IS_CONTROL else 1)
        truncate_result = LIBC.ftruncate(writer, ctypes.c_long(len(NEW_CONTENT)))
        close_result = LIBC.close(writer)
        timer.join()
        competitor.join()
        os.close(other)
        content = read_file(mount_b + "/queue")
    is_prefix = content in (OLD_CONTENT, NEW_CONTENT * 2, NEW_CONTENT)
    print(
        f"ftruncate returned {truncate_result}; close returned {close_result}; size={len(content)};"
        f" the retained records exist: {b'retained' in content}; the file is a prefix of the"
        f" changes: {is_prefix}"
    )
    assert_correct(is_prefix)


if __name__ == "__main__":
    run_and_exit(run_case)
