"""A mount commits accepted data before it exits, and `arenafs events` lists what it drops."""

import contextlib
import errno
import os
import signal

import pytest

from fault_cluster import MIB
from harness import wait_until
from tcp_proxy import FORWARD, HOLD


@contextlib.contextmanager
def open_for_writing(path):
    """Yields a descriptor, and ignores the result of its close."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    try:
        yield descriptor
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def get_failed_paths(cluster):
    return {event["path"] for event in cluster.get_events() if event["kind"] == "failed_close"}


def request_exit(cluster):
    cluster.send_signal(signal.SIGTERM, "mount-0")
    wait_until(lambda: "unmounting" in cluster.read_log("mount-0").rpartition("mounted ")[2],
               "mount-0 stopped serving")


def wait_for_exit(cluster):
    wait_until(lambda: not cluster.is_running("mount-0"), "mount-0 exited")


@pytest.mark.parametrize("signal_number", [None, signal.SIGTERM], ids=["close", "sigterm"])
def test_data_dropped_on_a_full_array_is_listed(start_cluster, signal_number):
    cluster = start_cluster(mounts=2, size="128M")
    accepted_size = 0
    with open_for_writing(cluster.get_mount_path(0) / "frame") as descriptor:
        # The last write accepts more than the free space, which is no multiple of its size.
        with pytest.raises(OSError) as error:
            while True:
                accepted_size += os.write(descriptor, bytes(MIB))
        assert error.value.errno == errno.ENOSPC
        if signal_number:
            cluster.kill("mount-0", signal_number=signal_number)
    assert (cluster.get_mount_path(1) / "frame").stat().st_size < accepted_size
    if not signal_number:
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
    assert get_failed_paths(cluster) == {"/frame"}


def test_data_dropped_before_a_crash_is_listed(start_cluster):
    cluster = start_cluster(mounts=2, size="128M")
    with open_for_writing(cluster.get_mount_path(0) / "frame") as descriptor:
        with pytest.raises(OSError):
            while True:
                os.write(descriptor, bytes(MIB))
        # The truncation succeeds once mount-0 has released the write lease.
        os.truncate(cluster.get_mount_path(1) / "frame", 0)
        cluster.kill("mount-0")
    cluster.wait_for_confirmed_fences(["mount-0"])
    assert get_failed_paths(cluster) == {"/frame"}


def test_sigterm_commits_the_other_files_after_one_fails(start_cluster):
    cluster = start_cluster(mounts=2)
    network = cluster.insert_proxies([0])
    data = os.urandom(40 * MIB)
    with (open_for_writing(cluster.get_mount_path(0) / "revoked") as revoked,
          open_for_writing(cluster.get_mount_path(0) / "frame") as frame):
        os.write(revoked, b"committed")
        os.fsync(revoked)
        network.array.set_policy(HOLD)
        os.write(revoked, b"dropped")
        os.truncate(cluster.get_mount_path(1) / "revoked", 0)
        assert os.write(frame, data) == len(data)
        request_exit(cluster)
        network.array.set_policy(FORWARD)
        wait_for_exit(cluster)
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == data
    assert get_failed_paths(cluster) == {"/revoked"}


def test_sigterm_without_a_lease_commits_when_the_store_returns(start_cluster):
    cluster = start_cluster(mounts=2)
    with open_for_writing(cluster.get_mount_path(0) / "frame") as descriptor:
        os.write(descriptor, b"first ")
        with cluster.pause_processes(*cluster.get_names("metadata")):
            os.write(descriptor, b"second")
            with pytest.raises(OSError):
                os.utime(cluster.get_mount_path(0))
            request_exit(cluster)
        wait_for_exit(cluster)
    cluster.wait_until_writable(1)
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == b"first second"
    assert cluster.get_member("mount-0")["state"] == "left"
