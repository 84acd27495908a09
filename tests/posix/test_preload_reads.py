"""Reads that the preload library serves on A from the daemon's block cache."""

import errno
import fcntl
import hashlib
import os
import random
import sys
import time
from pathlib import Path

import pytest

import preload_read_agent
from event_counts import read_event_count
from fault_cluster import FaultCluster
from file_agent import FileAgent, call_c_library, generate_data
from harness import ARENAFS, run_arenafs, wait_until
from system_calls import UNPRIVILEGED_ID, repeat_in_background, requires_root

MIB = 2**20


def start_agent(cluster: FaultCluster) -> FileAgent:
    return FileAgent(cluster, (ARENAFS, "run", "--", sys.executable, preload_read_agent.__file__))


@pytest.fixture
def agent(cluster: FaultCluster) -> FileAgent:
    return start_agent(cluster)


def hash_data(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def open_served_file(cluster: FaultCluster, agent: FileAgent, path: Path) -> int:
    """Returns a descriptor once its reads send no request."""
    descriptor = agent.run_call("open", path, os.O_RDONLY)

    def count_requests() -> int:
        # Before Linux 6.6, a read of cached pages sends only a GETATTR.
        return sum(read_event_count(cluster, name)
                   for name in ["read", "getattr", "preload.load_request"])

    def is_served() -> bool:
        request_count = count_requests()
        agent.run_call("hash_file", descriptor, MIB)
        return count_requests() == request_count

    wait_until(is_served, f"the library serves {path}")
    return descriptor


@pytest.mark.parametrize("function_name", ["run_descriptor_calls", "run_stream_calls"])
def test_results_are_those_of_a_local_file(cluster: FaultCluster, agent: FileAgent,
                                           mounts: list[Path], scratch_directory: Path,
                                           function_name: str) -> None:
    local_path = scratch_directory / "local"
    for seed, size in enumerate([0, 1, 70_000, 65536, MIB + 1, 9 * MIB + 123]):
        for path in [mounts[1] / str(seed), local_path]:
            with path.open("wb") as file:
                file.write(generate_data(seed, size // 2))
                file.seek(size // 4 * 3)
                file.write(generate_data(seed, size // 4))
                file.truncate(size)
        expected = getattr(preload_read_agent, function_name)(str(local_path), seed)
        assert agent.run_call(function_name, mounts[0] / str(seed), seed) == expected
    if function_name == "run_descriptor_calls":
        wait_until(lambda: read_event_count(cluster, "preload.byte_read") > MIB, "served reads")


def test_pushback_before_first_read_is_kept(cluster: FaultCluster, agent: FileAgent,
                                            paths: list[Path]) -> None:
    paths[1].write_text(text := "frame" * 5000)
    open_served_file(cluster, agent, paths[0])
    assert agent.run_call("read_after_pushback", paths[0]) == "x" + text


def test_served_read_raises_access_event(cluster: FaultCluster, agent: FileAgent,
                                         paths: list[Path]) -> None:
    in_access = 0x1
    paths[1].write_bytes(b"data")
    descriptor = open_served_file(cluster, agent, paths[0])
    with open(call_c_library("inotify_init1", os.O_NONBLOCK), "rb", buffering=0) as events:
        call_c_library("inotify_add_watch", events.fileno(), bytes(paths[0]), in_access)
        for _ in range(10):
            agent.run_call("read_data", descriptor, 100)
            assert events.read()


def test_each_change_is_visible_in_the_next_read(cluster: FaultCluster, agent: FileAgent,
                                                 paths: list[Path]) -> None:
    paths[1].write_bytes(generate_data(0, 200_000))
    descriptor = open_served_file(cluster, agent, paths[0])
    generator = random.Random(0)
    for seed in range(12):
        with paths[1].open("r+b") as file:
            if seed % 3 == 0:
                file.truncate(generator.randrange(300_000))
            else:
                file.seek(generator.randrange(300_000))
                file.write(generate_data(seed, 5000))
        expected = hash_data(paths[1].read_bytes())
        assert agent.run_call("hash_file", descriptor, 50_000) == expected
        # A file that changes often gets no lease.
        if seed % 4 == 3:
            open_served_file(cluster, agent, paths[0])


def test_uncommitted_local_write_is_visible(cluster: FaultCluster, agent: FileAgent,
                                            paths: list[Path]) -> None:
    paths[1].write_bytes(b"old")
    descriptor = open_served_file(cluster, agent, paths[0])
    with paths[0].open("r+b", buffering=0) as file:
        file.write(b"new data")
        assert agent.run_call("read_data", descriptor, 100) == b"new data".hex()


def test_read_beside_overwrites_returns_one_version(agent: FileAgent, paths: list[Path]) -> None:
    versions = [bytes([index]) * 300_000 for index in range(3)]
    paths[1].write_bytes(versions[0])
    descriptor = agent.run_call("open", paths[0], os.O_RDONLY)

    def overwrite_file(index: int) -> None:
        with paths[1].open("r+b", buffering=0) as file:
            file.write(versions[index % len(versions)])
        time.sleep(0.1)

    with repeat_in_background(overwrite_file) as results:
        while len(results) < 15:
            assert agent.run_call("hash_file", descriptor, MIB) in map(hash_data, versions)


def test_shared_offset_gives_each_record_once(agent: FileAgent, paths: list[Path]) -> None:
    record_count = 20_000
    paths[1].write_bytes(b"".join(b"%08d" % number * (preload_read_agent.RECORD_SIZE // 8)
                                  for number in range(record_count)))
    assert agent.run_call("share_offset", paths[0]) == list(range(record_count))


def test_invalid_calls_give_the_kernels_errors(cluster: FaultCluster, agent: FileAgent,
                                               paths: list[Path]) -> None:
    paths[1].write_bytes(b"data")
    descriptor = open_served_file(cluster, agent, paths[0])
    assert agent.run_call("read_into_null", descriptor) == [-1, errno.EFAULT]
    assert agent.run_call("use_read_only_buffer", descriptor, paths[0]) == 2 * [errno.EFAULT]
    assert agent.try_call("pread", descriptor, 1, -1).error_number == errno.EINVAL
    for flags in [os.O_PATH, os.O_WRONLY]:
        other = agent.run_call("open", paths[0], flags)
        assert agent.try_call("read_data", other, 1).error_number == errno.EBADF


@pytest.mark.parametrize("is_fenced", [False, True])
def test_paused_daemon_gives_no_stale_data(cluster: FaultCluster, agent: FileAgent,
                                           paths: list[Path], is_fenced: bool) -> None:
    paths[1].write_bytes(b"old")
    descriptor = open_served_file(cluster, agent, paths[0])
    with cluster.pause_processes("mount-0"):
        paths[1].write_bytes(b"new")
        if is_fenced:
            cluster.wait_for_confirmed_fences(["mount-0"])
        agent.start_call("read_data", descriptor, 100)
        # A stale result would arrive now.
        time.sleep(0.3)
    assert agent.wait_for_outcome().value in [None, b"new".hex()]
    wait_until(lambda: agent.try_call("read_data", descriptor, 100).value == b"new".hex(),
               "the mount has resumed")


def test_fence_ends_a_descriptor_with_a_lock(cluster: FaultCluster, agent: FileAgent,
                                             paths: list[Path]) -> None:
    paths[1].write_bytes(b"data")
    descriptor = open_served_file(cluster, agent, paths[0])
    agent.run_call("flock", descriptor, fcntl.LOCK_SH)
    with cluster.pause_processes("mount-0"):
        cluster.wait_for_confirmed_fences(["mount-0"])
    cluster.wait_until_writable(0)
    other = agent.run_call("open", paths[0], os.O_RDONLY)
    assert agent.run_call("read_data", other, 100) == b"data".hex()
    assert agent.try_call("read_data", descriptor, 100).error_number == errno.EIO


def test_killed_daemon_gives_no_stale_data(cluster: FaultCluster, agent: FileAgent,
                                           paths: list[Path]) -> None:
    paths[1].write_bytes(b"old")
    descriptor = open_served_file(cluster, agent, paths[0])
    cluster.kill("mount-0")
    paths[1].write_bytes(b"new")
    assert agent.try_call("read_data", descriptor, 100).error_number == errno.ENOTCONN


@requires_root
def test_reads_are_served_after_a_takeover(cluster: FaultCluster, agent: FileAgent,
                                           paths: list[Path]) -> None:
    paths[1].write_bytes(b"old")
    descriptor = open_served_file(cluster, agent, paths[0])
    run_arenafs("mount", "--takeover", paths[0].parent)
    paths[1].write_bytes(b"new")
    assert agent.run_call("read_data", descriptor, 100) == b"new".hex()
    open_served_file(cluster, agent, paths[0])


def test_files_larger_than_the_cache(cluster: FaultCluster, mounts: list[Path]) -> None:
    cluster.add_config_table("mount", memory_limit="64M")
    agents = [start_agent(cluster) for _ in range(3)]
    digests = []
    for index in range(len(agents)):
        (mounts[1] / str(index)).write_bytes(data := generate_data(index, 20 * MIB + index))
        digests.append(hash_data(data))
    for round_index in range(3):
        for index, agent in enumerate(agents):
            descriptor = agent.run_call("open", mounts[0] / str(index), os.O_RDONLY)
            agent.start_call("hash_file", descriptor, [MIB, 30_000, 16 * MIB][round_index])
        assert [agent.wait_for_outcome().value for agent in agents] == digests
    wait_until(lambda: read_event_count(cluster, "preload.byte_read") > 14 * MIB,
               "reads were served")


@requires_root
def test_user_sees_no_data_of_another_domain(cluster: FaultCluster, agent: FileAgent,
                                             mounts: list[Path]) -> None:
    for name, mode in {"secret": 0o600, "public": 0o644}.items():
        (mounts[1] / name).write_text(f"{name} content")
        (mounts[1] / name).chmod(mode)
    descriptor = open_served_file(cluster, agent, mounts[0] / "secret")
    assert agent.run_call("has_shared_text", "secret content")
    root_token, *_ = agent.run_call("attach_cache", descriptor)
    agent.run_call("setuid", UNPRIVILEGED_ID)
    assert not agent.run_call("has_shared_text", "secret content")
    descriptor = open_served_file(cluster, agent, mounts[0] / "public")
    assert agent.run_call("has_shared_text", "public content")
    assert not agent.run_call("has_shared_text", "secret content")
    assert agent.try_call("request_load", descriptor, root_token, 0, 1).error_number == errno.ESTALE
    _, memory, _ = agent.run_call("attach_cache", descriptor)
    assert agent.try_call("ftruncate", memory, 0).error_number == errno.EINVAL
    assert agent.try_call("open", f"/proc/self/fd/{memory}", os.O_RDWR).error_number == errno.EACCES


@pytest.mark.parametrize("function_name", ["limit_address_space",
                                           pytest.param("lock_memory", marks=requires_root)])
def test_block_cache_is_unmapped_for_a_limit(cluster: FaultCluster, agent: FileAgent,
                                             paths: list[Path], function_name: str) -> None:
    paths[1].write_bytes(b"data")
    descriptor = open_served_file(cluster, agent, paths[0])
    initial_size = agent.run_call("get_address_space_size")
    agent.run_call(function_name)
    assert agent.run_call("read_data", descriptor, 100) == b"data".hex()
    assert agent.run_call("get_address_space_size") < initial_size - 64 * MIB


def test_daemon_survives_invalid_requests(agent: FileAgent, paths: list[Path]) -> None:
    paths[1].write_bytes(data := generate_data(0, 6 * MIB + 5))
    descriptor = agent.run_call("open", paths[0], os.O_RDONLY)
    token, _, usage = agent.run_call("attach_cache", descriptor)
    agent.run_call("write_data", usage, 0, 4096)
    assert agent.try_call("request_load", descriptor, token ^ 2, 0, 1).error_number == errno.ESTALE
    generator = random.Random(0)
    for _ in range(500):
        offset, length = (generator.getrandbits(generator.choice([0, 8, 18, 22, 23, 62, 64]))
                          for _ in range(2))
        outcome = agent.try_call("request_load", descriptor, token, offset, length)
        assert outcome.error_number in [0, errno.EINVAL, errno.EBUSY]
    assert agent.run_call("hash_file", descriptor, MIB) == hash_data(data)
    agent.run_call("close", descriptor)
    descriptor = agent.run_call("open", paths[0], os.O_WRONLY)
    assert agent.try_call("request_load", descriptor, token, 0, 1).error_number == errno.EACCES
