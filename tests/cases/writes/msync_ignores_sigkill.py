"""SIGKILL does not end an `msync` that waits for dead block servers."""

import subprocess
import sys
import time

from case_setup import assert_correct, run_and_exit, start_cluster
from scenarios.killed_reader import ignores_sigkill

OPEN_BUG = "N35"
PROGRAM = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
print(mapping[0], flush=True)
input()
mapping[0] = 1
mapping.flush()
"""


def run_case() -> None:
    with start_cluster(mounts=1, block_servers=1, size="64M") as cluster:
        path = cluster.get_mount_path(0) / "frame"
        path.write_bytes(bytes(4096))
        writer = cluster.start_child(sys.executable, "-c", PROGRAM, path, stdin=subprocess.PIPE,
                                     stdout=subprocess.PIPE)
        writer.stdout.readline()
        cluster.kill("block-0")
        print(file=writer.stdin, flush=True)
        time.sleep(1)
        is_ignored = ignores_sigkill(writer, timeout_seconds=4)
        cluster.start()
        assert_correct(not is_ignored)


if __name__ == "__main__":
    run_and_exit(run_case)
