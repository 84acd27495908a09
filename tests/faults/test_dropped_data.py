"""After a mount has dropped accepted data, no call confirms or publishes the damaged file."""

import errno
import os

import pytest

from fault_cluster import KIB, MIB
from file_agent import FileAgent, generate_data
from tcp_proxy import FORWARD, HOLD

RECORD_SIZE = 4 * KIB
GOOD_FRAME = b"good frame"


class DamagedFile:
    """`path` has one synced record, and has lost a second write through `writer`."""

    def __init__(self, cluster, cause):
        self.cluster = cluster
        network = cluster.insert_proxies([0]) if cause == "fence" else None
        self.agent = agent = FileAgent(cluster)
        self.path = cluster.get_mount_path(0) / "frame.tmp"
        self.frame_path = self.path.with_name("frame")
        self.frame_path.write_bytes(GOOD_FRAME)
        self.writer = agent.create_file(self.path, "synced", RECORD_SIZE)
        self.reader = agent.run_call("open", self.path, os.O_RDONLY)
        if network:
            self.error_number = errno.EIO
            network.array.set_policy(HOLD)
            agent.run_call("write_data", self.writer, "dropped", RECORD_SIZE)
            cluster.run_command("fence", "mount-0")
            network.array.set_policy(FORWARD)
            cluster.wait_until_writable(0)
        else:
            self.error_number = errno.ENOSPC
            volume = os.statvfs(self.path)
            self.path.with_name("filler").write_bytes(
                bytes(volume.f_bavail * volume.f_frsize - 128 * KIB))
            agent.run_call("write_data", self.writer, "dropped", MIB // 2)
        self.expect_error("fsync", self.reader)

    def expect_error(self, name, *arguments):
        assert self.agent.try_call(name, *arguments).error_number == self.error_number, name

    def open_file(self, flags):
        return self.agent.run_call("open", self.path, flags)


@pytest.fixture(params=["fence", "full_array"])
def damaged(request, start_cluster):
    return DamagedFile(start_cluster(mounts=2, size="16M"), request.param)


def test_calls_fail_while_the_writer_is_unaware(damaged):
    for flags in (os.O_RDONLY, os.O_RDWR):
        damaged.expect_error("fsync", damaged.open_file(flags))
    damaged.expect_error("fsync", damaged.reader)
    damaged.expect_error("rename", damaged.path, damaged.frame_path)
    damaged.expect_error("rename", damaged.path, damaged.path.with_name("new"))
    damaged.expect_error("link", damaged.path, damaged.path.with_name("new"))
    damaged.expect_error("truncate", damaged.path, MIB)
    damaged.expect_error("read_data", damaged.writer, RECORD_SIZE)
    assert damaged.frame_path.read_bytes() == GOOD_FRAME
    assert damaged.path.read_bytes().startswith(generate_data("synced", RECORD_SIZE))


def test_closed_file_replaces_no_other_file(damaged):
    damaged.expect_error("fsync", damaged.writer)
    damaged.expect_error("close", damaged.writer)
    damaged.agent.run_call("close", damaged.reader)
    os.utime(damaged.path)
    damaged.expect_error("rename", damaged.path, damaged.frame_path)
    assert damaged.frame_path.read_bytes() == GOOD_FRAME
    # The recovery of a database, and the rotation of a log.
    damaged.agent.run_call("fsync", damaged.open_file(os.O_RDWR))
    damaged.path.rename(damaged.path.with_name("frame.damaged"))


def test_other_mount_does_not_publish_the_file(damaged):
    path = damaged.cluster.get_mount_path(1) / damaged.path.name
    frame_path = path.with_name(damaged.frame_path.name)
    damaged.expect_error("rename", path, frame_path)
    damaged.expect_error("rename", path, path.with_name("new"))
    damaged.expect_error("link", path, path.with_name("new"))
    damaged.expect_error("fsync", damaged.writer)
    # The mark outlasts the mount that dropped the data.
    damaged.cluster.kill("mount-0")
    moved_path = path.rename(path.with_name("frame.damaged"))
    damaged.expect_error("rename", moved_path, frame_path)
    assert frame_path.read_bytes() == GOOD_FRAME
    os.truncate(moved_path, moved_path.stat().st_size)
    moved_path.rename(frame_path)


@pytest.mark.parametrize("mount_index", [0, 1])
def test_rewritten_file_can_be_published(damaged, mount_index):
    damaged.expect_error("close", damaged.writer)
    (damaged.cluster.get_mount_path(mount_index) / damaged.path.name).write_bytes(b"new frame")
    damaged.agent.run_call("fsync", damaged.open_file(os.O_RDONLY))
    damaged.path.rename(damaged.frame_path)
    assert damaged.frame_path.read_bytes() == b"new frame"


def test_fence_without_pending_data_damages_nothing(start_cluster):
    cluster = start_cluster(mounts=1)
    agent = FileAgent(cluster)
    path = cluster.get_mount_path(0) / "frame.tmp"
    writer = agent.create_file(path, "first", RECORD_SIZE)
    # The second fsync keeps the write lease.
    agent.run_call("write_data", writer, "second", RECORD_SIZE)
    agent.run_call("fsync", writer)
    reader = agent.run_call("open", path, os.O_RDONLY)
    cluster.run_command("fence", "mount-0")
    cluster.wait_until_writable(0)
    agent.run_call("fsync", reader)
    path.rename(path.with_name("frame"))
