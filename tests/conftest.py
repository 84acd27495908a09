"""Fixtures for tests on real processes and mounts.

ARENAFS_BUILD_DIRECTORY selects the executables (default: build/release), and
ARENAFS_TEST_DIRECTORY the parent of the clusters (default: /var/tmp, which is on a disk).
"""

import os
import signal
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

pytest.register_assert_rewrite("farm_load", "fault_cluster", "fault_harness", "harness",
                               "history_run")

from harness import TEST_DIRECTORY, Argument, Cluster  # noqa: E402
from scheduling import (pytest_keyboard_interrupt, pytest_sessionstart,  # noqa: E402, F401
                        pytest_xdist_make_scheduler, restrict_cpus)


def pytest_configure() -> None:
    # The clusters are detached, so SIGTERM must run the teardown of fixtures, as Ctrl-C does.
    # Under load, execnet can run an xdist worker on another thread, where signal() raises.
    if threading.current_thread() is threading.main_thread():
        signal.signal(signal.SIGTERM, signal.default_int_handler)


def pytest_runtest_setup(item: pytest.Item) -> None:
    has_library = "libarenafs_preload" in os.environ.get("LD_PRELOAD", "")
    if has_library and item.get_closest_marker("plain_mount"):
        pytest.skip("the preload library avoids the FUSE requests under test")


@pytest.fixture
def scratch_directory() -> Iterator[Path]:
    """A new directory that every user can search. Unlike tmp_path, it is always removed."""
    directory = Path(tempfile.mkdtemp(prefix="arenafs-test.", dir=TEST_DIRECTORY)).resolve()
    directory.chmod(0o755)
    yield directory
    subprocess.run(["rm", "-rf", "--one-file-system", directory], check=True)


@pytest.fixture
def create_cluster(scratch_directory: Path) -> Iterator[Callable[..., Cluster]]:
    """Returns a function that creates a Cluster, which is not started and is always destroyed."""
    with ExitStack() as stack:
        def create(directory_name: str = "cluster",
                   cluster_type: type[Cluster] = Cluster) -> Cluster:
            cluster = cluster_type(scratch_directory / directory_name)
            stack.callback(cluster.destroy)
            return cluster

        yield create


@pytest.fixture
def start_cluster(create_cluster: Callable[..., Cluster]) -> Callable[..., Cluster]:
    """Returns a function that starts a cluster. Its keywords are flags of `cluster up`."""
    def start(mounts: int = 2, size: str = "1G", **flags: Argument) -> Cluster:
        cluster = create_cluster()
        cluster.start(mounts=mounts, size=size, **flags)
        return cluster

    return start


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """A running cluster of 3 replicas, 2 block servers and 2 mounts, with 1 GiB."""
    return start_cluster()
