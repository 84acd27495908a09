"""O_TMPFILE, which needs libfuse 3.17 and Linux 6.1."""

import errno
import os
import re

import pytest

from file_agent import FileAgent
from harness import wait_until
from system_calls import (MIB, expect_errno, get_used_bytes, link_descriptor, open_descriptor,
                          wait_for_reclaim)

OPEN_FLAGS = os.O_TMPFILE | os.O_RDWR


@pytest.fixture(autouse=True)
def require_support(cluster):
    versions = re.search(r"FUSE protocol 7\.(\d+), libfuse 3\.(\d+)", cluster.read_log("mount-0"))
    if int(versions[1]) < 37 or int(versions[2]) < 17:
        pytest.skip("libfuse or the kernel is too old")


def test_file_has_no_name_and_is_freed_on_close(mounts):
    with open_descriptor(mounts[0], OPEN_FLAGS | os.O_EXCL) as descriptor:
        os.write(descriptor, bytes(MIB))
        os.fsync(descriptor)
        assert os.listdir(mounts[1]) == [] and os.fstat(descriptor).st_nlink == 0
        wait_for_reclaim(mounts[1])
        assert os.pread(descriptor, 2 * MIB, 0) == bytes(MIB)
        with expect_errno(errno.ENOENT):
            link_descriptor(descriptor, mounts[0] / "file")
    wait_until(lambda: get_used_bytes(mounts[1]) == 0, "the space was freed")


@pytest.mark.parametrize("delay", ["none", "reclaim", "election"])
def test_link_publishes_the_file_once(cluster, mounts, paths, delay):
    data = os.urandom(MIB)
    with open_descriptor(mounts[0], OPEN_FLAGS) as descriptor:
        if delay == "election":
            cluster.kill(cluster.get_leader())
        if delay != "none":
            wait_for_reclaim(mounts[1])
        os.write(descriptor, data)
        link_descriptor(descriptor, paths[0])
        assert paths[1].read_bytes() == data
        paths[1].unlink()
        with expect_errno(errno.ENOENT):
            link_descriptor(descriptor, paths[0])
        wait_for_reclaim(mounts[1])
        assert os.pread(descriptor, 2 * MIB, 0) == data
    wait_until(lambda: get_used_bytes(mounts[1]) == 0, "the space was freed")


def test_linked_file_outlives_its_descriptor(mounts, paths):
    with open_descriptor(mounts[0], OPEN_FLAGS) as descriptor:
        os.write(descriptor, b"frame")
        wait_for_reclaim(mounts[1])
        link_descriptor(descriptor, paths[0])
    wait_for_reclaim(mounts[1])
    assert paths[1].read_bytes() == b"frame"


def test_file_of_a_killed_mount_is_freed(cluster, mounts):
    agent = FileAgent(cluster)
    descriptor = agent.run_call("open", mounts[0], OPEN_FLAGS)
    agent.run_call("write_data", descriptor, 1, MIB)
    agent.run_call("fsync", descriptor)
    assert get_used_bytes(mounts[1]) >= MIB
    cluster.kill("mount-0")
    wait_until(lambda: get_used_bytes(mounts[1]) == 0, "the space was freed")
