"""A mount on a machine without an idle CPU."""

import os
import sys
import time

import pytest

from system_calls import KIB, repeat_in_background, run_in_parallel


@pytest.fixture(autouse=True)
def single_cpu():
    """Confines the test, and the cluster that starts afterwards, to one CPU."""
    allowed_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(allowed_cpus)})
    yield
    os.sched_setaffinity(0, allowed_cpus)


def test_many_callers_get_their_own_data(mounts):
    def write_and_read(index):
        data = bytes([index]) * (200 * KIB + index)
        (mounts[0] / str(index)).write_bytes(data)
        return all((mounts[0] / str(index)).read_bytes() == data for _ in range(10))

    assert all(run_in_parallel(write_and_read, range(40)))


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
