"""A daemon that has inherited a file size limit dies of SIGXFSZ as soon as any user runs a program
with the preload library, and the uncommitted writes of every job on that node are dropped (PL1).

RLIMIT_FSIZE also applies to the memory files of the tables and of the block cache. The daemon
neither ignores SIGXFSZ nor raises the soft limit. --control runs the program without the library.
"""

import resource
import subprocess

from case_calls import try_call
from case_mount_helper import find_daemon_id, install_helper
from case_preload import run_python
from case_setup import MIB, assert_correct, run_and_exit, start_cluster

FILE_SIZE_LIMIT = 100 * MIB
READER_SOURCE = """
import contextlib, os, sys
with contextlib.suppress(OSError):
    descriptor = os.open(sys.argv[1], os.O_RDONLY)
    for offset in range(100):
        os.pread(descriptor, 1, offset)
"""


def limit_file_size() -> None:
    resource.setrlimit(resource.RLIMIT_FSIZE, (FILE_SIZE_LIMIT, resource.RLIM_INFINITY))


def run_case() -> None:
    with start_cluster(mounts=0, size="256M", paths=2) as cluster, \
            install_helper(cluster) as (mount_point, mount_command):
        subprocess.run(mount_command, preexec_fn=limit_file_size, check=True)
        daemon_id = find_daemon_id(mount_point)
        (mount_point / "texture").write_bytes(bytes(MIB))
        frame = open(mount_point / "frame", "wb", buffering=0)
        frame.write(b"pixels")
        run_python(READER_SOURCE, mount_point / "texture")
        outcome = try_call(frame.close)
        print(f"close of another job's file: {outcome}")
        assert_correct(outcome == "ok" and find_daemon_id(mount_point) == daemon_id)


if __name__ == "__main__":
    run_and_exit(run_case)
