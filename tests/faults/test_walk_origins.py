"""P2: each call reaches the daemon, even if every kernel timeout outlasts the cache lease."""

import ctypes
import errno
import os
import re
import time
from urllib.request import ProxyHandler, build_opener

import pytest

from file_agent import AT_FDCWD, FileAgent, call_c_library
from harness import wait_until
from system_calls import open_descriptor

# Longer than a cache lease and its last renewal.
LAPSE_SECONDS = 2.5
MS_REMOUNT = 0x20


class Reader:
    """Mount 0 of a cluster, with timeouts that never expire."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.preload_library("libreply_pause.so", ["mount-0"], ARENAFS_EXTEND_TIMEOUTS="1")
        cluster.require_cached_directory_attributes()
        self.root = cluster.get_mount_path(0)
        self.other_root = cluster.get_mount_path(1)
        self._url = re.findall(r"http://\S+/metrics", cluster.read_log("mount-0"))[-1]

    def get_request_count(self):
        with build_opener(ProxyHandler({})).open(self._url) as response:
            return sum(map(int, re.findall(rb'operation="(?:getattr|lookup)".*} (\d+)',
                                           response.read())))

    def count_requests(self, path):
        start_count = self.get_request_count()
        os.path.exists(path)
        return self.get_request_count() - start_count

    def fill_cache(self, path, max_request_count):
        def is_cached():
            for _ in range(10):
                os.path.exists(path)
            return self.count_requests(path) <= max_request_count

        wait_until(is_cached, f"stat of {path} sent at most {max_request_count} requests")


# Each function makes `agent` keep a reference to `path`, and returns a path that starts there.
def change_directory(agent, path):
    agent.run_call("chdir", path)
    return "."


def open_without_request(agent, path):
    return f"/proc/self/fd/{agent.run_call('open', path, os.O_PATH)}"


def duplicate_closed_descriptor(agent, path):
    descriptor = agent.run_call("open", path, os.O_RDONLY)
    duplicate_path = open_without_request(agent, f"/proc/self/fd/{descriptor}")
    agent.run_call("close", descriptor)
    return duplicate_path


def bind_directory(agent, path):
    agent.run_call("enter_mount_namespace")
    agent.run_call("bind_directory", path, "/mnt")
    return "/mnt"


def mount_onto_descriptor_of_child(agent, path):
    agent.run_call("enter_mount_namespace")
    descriptor = agent.run_call("open", path / "child", os.O_RDONLY)
    return f"/proc/self/fd/{agent.run_call('mount_onto_descriptor', descriptor)}/.."


def move_mount_point(agent, path):
    """The new parent must not keep its cached attributes."""
    staged_path = path.with_name("staged")
    agent.run_call("mkdir", staged_path)
    agent.run_call("mkdir", staged_path / "child")
    parent_path = mount_onto_descriptor_of_child(agent, staged_path)
    (staged_path / "child").rename(path / "moved")
    return parent_path


REFERENCES = [change_directory, open_without_request, duplicate_closed_descriptor,
              bind_directory, mount_onto_descriptor_of_child, move_mount_point]


@pytest.mark.plain_mount
def test_cached_walk_sends_one_request_until_the_lease_lapses(start_cluster):
    reader = Reader(start_cluster(mounts=2))
    (reader.other_root / "show/sequence/shot").mkdir(parents=True)
    path = reader.root / "show/sequence/shot/absent"
    reader.fill_cache(path, 1)
    time.sleep(LAPSE_SECONDS)
    assert reader.count_requests(path) == 4


@pytest.mark.plain_mount
def test_closed_directory_is_cached_again_but_a_working_directory_is_not(start_cluster):
    cluster = start_cluster(mounts=2)
    reader = Reader(cluster)
    (reader.other_root / "show/sequence/shot").mkdir(parents=True)
    agent = FileAgent(cluster)
    agent.run_call("chdir", reader.root / "show")
    os.listdir(reader.root / "show/sequence/shot")
    path = reader.root / "show/sequence/shot/absent"
    for _ in range(1000):
        os.path.exists(path)
    # The mount prunes the kernel's entries when it is idle.
    time.sleep(LAPSE_SECONDS)
    # Callers are no longer inspected in `show`, so `sequence` stays an origin too.
    reader.fill_cache(path, 3)
    assert reader.count_requests(path) >= 3
    assert agent.run_call("getcwd") == str(reader.root / "show")
    assert os.statvfs(reader.root).f_flag == os.statvfs(reader.other_root).f_flag


def test_unmount_succeeds_while_entries_are_pruned(start_cluster):
    cluster = start_cluster(mounts=1)
    cluster.enable_disk_stalls("mount-0")
    cluster.require_cached_directory_attributes()
    root = cluster.get_mount_path(0)
    (root / "shot").mkdir()
    with cluster.stall_disks("mount-0"):
        with open_descriptor(root / "shot", os.O_RDONLY) as descriptor:
            for _ in range(2000):
                os.fstat(descriptor)
        cluster.wait_for_stalled_call("mount-0")
        call_c_library("umount", bytes(root))
    wait_until(lambda: not cluster.is_running("mount-0"), "the daemon exited")


def test_file_handle_ends_the_caching_of_attributes(start_cluster):
    """A handle gives a reference to any directory, without a request."""
    cluster = start_cluster(mounts=2)
    reader = Reader(cluster)
    path = reader.root / "show/shot/absent"
    (reader.other_root / "show/shot").mkdir(parents=True)
    handle = (ctypes.c_uint32 * 34)(128)
    call_c_library("name_to_handle_at", AT_FDCWD, bytes(path.parent), handle,
                   ctypes.byref(ctypes.c_int()), 0)
    # Drops the unused entries.
    call_c_library("mount", None, bytes(reader.root), None, MS_REMOUNT, None)
    for _ in range(100):
        path.exists()
        time.sleep(0.005)
    with open_descriptor(reader.root, os.O_RDONLY) as root_descriptor:
        descriptor = call_c_library("open_by_handle_at", root_descriptor, handle, os.O_PATH)
    try:
        start_count = reader.get_request_count()
        os.stat(descriptor)
        assert reader.get_request_count() > start_count
    finally:
        os.close(descriptor)


def test_call_that_starts_at_a_reference_is_not_stale(start_cluster):
    cluster = start_cluster(mounts=2)
    reader = Reader(cluster)
    # Every entry of the root is an origin from now on.
    os.close(os.open(f"{reader.root}/.", os.O_PATH))
    calls = {}
    for add_reference in REFERENCES:
        name = add_reference.__name__
        (reader.other_root / name / "shot/child").mkdir(parents=True)
        agent = FileAgent(cluster)
        reader.fill_cache(reader.root / name / "shot/child", 2)
        calls[name] = agent, add_reference(agent, reader.root / name / "shot")
    # Returns once the mount sets timeouts again.
    (reader.other_root / "other/shot").mkdir(parents=True)
    reader.fill_cache(reader.root / "other/shot", 2)
    for name in list(calls) * 20:
        (reader.root / name / "shot").stat()

    cluster.pause("mount-0")
    for name, (agent, path) in calls.items():
        (reader.other_root / name / "shot").chmod(0o700)
        agent.start_call("stat", path)
    # The callers run first, as they can after a pause of the whole machine.
    time.sleep(0.2)
    cluster.resume("mount-0")
    outcomes = {name: agent.wait_for_outcome() for name, (agent, _) in calls.items()}
    # The pause can outlast the membership lease.
    assert not [name for name, outcome in outcomes.items()
                if outcome.error_number != errno.EIO and outcome.value[0] & 0o777 != 0o700]
