"""A mount on a machine without an idle CPU, where it reads requests on blocked threads."""

import fcntl
import os
import sys
import time
from pathlib import Path

import pytest

from harness import wait_until
from system_calls import KIB, repeat_in_background, run_in_parallel


@pytest.fixture(autouse=True)
def single_cpu():
    """Confines the test, and the cluster that starts afterwards, to one CPU."""
    allowed_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(allowed_cpus)})
    yield
    os.sched_setaffinity(0, allowed_cpus)


def count_blocked_readers(cluster):
    threads = Path(f"/proc/{cluster.get_pid('mount-0')}/task").iterdir()
    return sum((thread / "wchan").read_text().startswith("fuse_dev") for thread in threads)


def wait_for_blocked_readers(cluster, mount_path):
    with repeat_in_background(lambda _: os.stat(mount_path)):
        wait_until(lambda: count_blocked_readers(cluster) > 1, "readers block on the device")


def test_readers_block_only_while_requests_arrive(cluster, mounts):
    wait_for_blocked_readers(cluster, mounts[0])
    wait_until(lambda: count_blocked_readers(cluster) == 0, "the idle mount polls again")
    wait_for_blocked_readers(cluster, mounts[0])


def test_more_callers_than_readers_get_their_own_data(cluster, mounts):
    def write_and_read(index):
        data = bytes([index]) * (200 * KIB + index)
        (mounts[0] / str(index)).write_bytes(data)
        return all((mounts[0] / str(index)).read_bytes() == data for _ in range(10))

    wait_for_blocked_readers(cluster, mounts[0])
    assert all(run_in_parallel(write_and_read, range(40)))


def test_lock_request_follows_the_release_of_the_previous_holder(cluster, paths):
    paths[0].touch()
    for _ in range(10):
        holder = os.open(paths[0], os.O_RDONLY)
        successor = os.open(paths[0], os.O_RDONLY)
        fcntl.flock(holder, fcntl.LOCK_EX)
        wait_for_blocked_readers(cluster, paths[0])
        os.close(holder)
        fcntl.flock(successor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        os.close(successor)


def test_lease_is_renewed_beside_a_renderer(cluster, paths):
    paths[0].write_bytes(b"frame")
    for _ in range(2):
        cluster.start_child(sys.executable, "-c", "while True: pass")
    generation = cluster.get_member("mount-0")["generation"]
    with repeat_in_background(lambda _: paths[0].read_bytes()) as results:
        # Longer than the membership lease.
        time.sleep(7)
    assert set(results) == {b"frame"}
    assert cluster.get_member("mount-0")["generation"] == generation
    assert cluster.get_fences() == []
