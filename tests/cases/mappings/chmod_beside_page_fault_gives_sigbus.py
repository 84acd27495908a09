"""A chmod without the page lease makes a page fault inside the file raise SIGBUS (D5, PG2).

B truncates a file, and needs 1.5 s to commit its next write. On A, a load from the first page of an
O_RDWR mapping waits for that, and a chmod continues without the lease. Its reply lowers the
kernel's size, so its thread waits for the locked page. The READ of that page waits for the thread.
"""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

STALL_SECONDS = 1.5
# A poll of the size that precedes the chmod spares that file.
FILE_COUNT = 3
JOB_SOURCE = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 100)
print("ready", flush=True)
sys.stdin.readline()
assert mapping[0] in b"iw"
"""


def run_trial(cluster, network, pool, name):
    """Returns the exit code of the job."""
    path, remote_path = (mount / name for mount in cluster.get_mount_paths())
    remote_path.write_bytes(b"i" * 20000)
    writer = os.open(remote_path, os.O_WRONLY)
    job = cluster.start_child(sys.executable, "-c", JOB_SOURCE, path, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE)
    assert job.stdout.readline() == "ready\n"
    descriptor = os.open(path, os.O_RDONLY)
    network.array.set_policy(HOLD)
    os.ftruncate(writer, 10000)
    os.pwrite(writer, b"w", 0)
    print(file=job.stdin, flush=True)
    time.sleep(0.05)
    change = pool.submit(os.getpid) if IS_CONTROL else pool.submit(os.fchmod, descriptor, 0o640)
    time.sleep(STALL_SECONDS)
    has_chmod_waited = not change.done()
    network.array.set_policy(FORWARD)
    start_time = time.monotonic()
    exit_code = job.wait()
    change.result()
    os.close(writer)
    os.close(descriptor)
    print(f"exit_code={exit_code} after {time.monotonic() - start_time:.1f} s, "
          f"has_chmod_waited={has_chmod_waited}")
    return exit_code


def run_case():
    """--control omits the chmod."""
    with start_cluster(mounts=2, size="256M", paths=2) as cluster, ThreadPoolExecutor(1) as pool:
        network = cluster.insert_proxies([1])
        for index in range(FILE_COUNT):
            assert_correct(run_trial(cluster, network, pool, f"cache-{index}") == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
