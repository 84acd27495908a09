"""The poll of sizes makes a page fault inside the file raise SIGBUS (D1, D6, PG2).

B truncates a file to 10,000 bytes, appends, and needs 3 s to commit that. On A, a load of byte
9,000 of a read-only mapping waits. The poll lowers the kernel's size without the lease, so its
thread waits for the locked page. The file then grows, and the READ waits for that thread.
"""

import os
import subprocess
import sys
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

STALL_SECONDS = 3
# A poll between the truncation and the append spares that file.
FILE_COUNT = 3
JOB_SOURCE = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(descriptor, 10000, prot=mmap.PROT_READ)
print("ready", flush=True)
sys.stdin.readline()
assert mapping[9000] == ord("i")
"""


def run_trial(cluster, network, name):
    """Returns the exit code of the job."""
    path, remote_path = (mount / name for mount in cluster.get_mount_paths())
    remote_path.write_bytes(b"i" * (10000 if IS_CONTROL else 20000))
    writer = os.open(remote_path, os.O_WRONLY | os.O_APPEND)
    job = cluster.start_child(sys.executable, "-c", JOB_SOURCE, path,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert job.stdout.readline() == "ready\n"
    network.array.set_policy(HOLD)
    os.ftruncate(writer, 10000)
    os.write(writer, b"w" * 5000)
    print(file=job.stdin, flush=True)
    time.sleep(STALL_SECONDS)
    network.array.set_policy(FORWARD)
    start_time = time.monotonic()
    exit_code = job.wait()
    os.close(writer)
    print(f"exit_code={exit_code} after {time.monotonic() - start_time:.1f} s")
    return exit_code


def run_case():
    """--control starts with 10,000 bytes, so that the file does not shrink."""
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        network = cluster.insert_proxies([1])
        exit_codes = [run_trial(cluster, network, f"log-{index}") for index in range(FILE_COUNT)]
        assert_correct(not any(exit_codes))


if __name__ == "__main__":
    run_and_exit(run_case)
