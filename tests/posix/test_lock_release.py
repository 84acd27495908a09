"""A lock ends with its file's last close, although the kernel reports that asynchronously."""

import fcntl
import os
import struct

import pytest

from tcp_proxy import Policy

WHOLE_FILE = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)


def take_flock(file):
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def take_description_lock(file):
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, WHOLE_FILE)


def assert_unlocked(file):
    assert struct.unpack_from("h", fcntl.fcntl(file, fcntl.F_GETLK, WHOLE_FILE)) == (fcntl.F_UNLCK,)


@pytest.mark.cluster_flags(mounts=3)
@pytest.mark.parametrize("take_lock, check_release", [
    (lambda file: fcntl.flock(file, fcntl.LOCK_SH), take_flock),
    (lambda file: fcntl.fcntl(file, fcntl.F_OFD_SETLK, bytes(32)), take_description_lock),
    (lambda file: fcntl.fcntl(file, fcntl.F_OFD_SETLK, bytes(32)), assert_unlocked)],
    ids=["flock", "description_lock", "getlk"])
def test_shared_locks_end_at_close_behind_slow_links(cluster, paths, take_lock, check_release):
    network = cluster.insert_proxies([0, 1])
    with open(paths[2], "wb") as file:
        descriptors = [os.open(path, os.O_RDONLY) for path in paths[:2]]
        for descriptor in descriptors:
            take_lock(descriptor)
        with pytest.raises((BlockingIOError, AssertionError)):
            check_release(file)
        network.store.set_policy(Policy(delay_seconds=0.15))
        for descriptor in descriptors:
            os.close(descriptor)
        check_release(file)


def test_paused_holder_keeps_its_lock_and_blocks_no_attempt(cluster, paths):
    cluster.set_timers(membership_lease="60s")
    with open(paths[0], "wb") as holder, open(paths[1], "wb") as file:
        take_flock(holder)
        with cluster.pause_processes("mount-0"):
            # If each waited for the holder, the holder would be fenced before the last.
            for _ in range(50):
                with pytest.raises(BlockingIOError):
                    take_flock(file)
        holder.close()
        fcntl.flock(file, fcntl.LOCK_EX)
