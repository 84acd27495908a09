"""As container_failed_append_truncates, while other processes read security.capability (P1).

The control leaves those processes out.
"""

import errno
import os
import subprocess
import sys

from c_library import LIBC
from case_calls import write_file
from case_containers import start_cluster_for_container
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit
from scenarios.io_uring_writes import write_with_io_uring

PROGRAM = """
import contextlib, os, select, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    with contextlib.suppress(OSError):
        os.getxattr(descriptor, "security.capability")
"""
ROUND_COUNT = 40


def run_case() -> None:
    loss_count = 0
    with start_cluster_for_container(mounts=2, size="256M") as cluster:
        a, b = (mount / "logs/render.log" for mount in cluster.get_mount_paths())
        a.parent.mkdir()
        cluster.run_command("quota", "set", a.parent, "--bytes", "32KiB")
        a.touch()
        readers = [cluster.start_child(sys.executable, "-c", PROGRAM, a, stdin=subprocess.PIPE,
                                       stdout=subprocess.PIPE)
                   for _ in range(0 if IS_CONTROL else 2)]
        assert all(reader.stdout.readline() for reader in readers)
        for size in range(1, ROUND_COUNT + 1):
            descriptor = os.open(a, os.O_WRONLY | os.O_APPEND)
            write_file(b, b"b" * size)
            result = write_with_io_uring(descriptor, bytes(64 * KIB))
            LIBC.close(descriptor)
            assert result == -errno.EDQUOT, f"the append returned result={result}"
            loss_count += b.stat().st_size != size
        for reader in readers:
            reader.communicate()
    print(f"{loss_count} of {ROUND_COUNT} failed appends erased bytes that B had closed")
    assert_correct(loss_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
