"""Runs a script's calls in a PID namespace of their own, like a job in a container."""

import contextlib
import os
import sys
from collections.abc import Iterator
from pathlib import Path

from c_library import LIBC
from case_setup import start_cluster
from fault_cluster import FaultCluster

CLONE_NEWPID = 0x20000000


def wait_for_exit_code(pid: int) -> int:
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


@contextlib.contextmanager
def start_cluster_for_container(**flags: object) -> Iterator[FaultCluster]:
    """As start_cluster(), but the script continues as process 1 of a new PID namespace.

    It can then neither signal a process of the cluster nor start one.
    """
    reader, writer = os.pipe()
    sys.stdout.flush()
    if pid := os.fork():
        with start_cluster(**flags) as cluster:
            os.write(writer, bytes(cluster.directory))
            exit_code = wait_for_exit_code(pid)
        sys.exit(exit_code)
    os.close(writer)
    directory = os.read(reader, 4096).decode()
    assert directory, "the cluster did not start"
    assert LIBC.unshare(CLONE_NEWPID) == 0, "unshare(CLONE_NEWPID) failed"
    if pid := os.fork():
        os._exit(wait_for_exit_code(pid))
    yield FaultCluster(Path(directory))
