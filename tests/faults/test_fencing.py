"""P3: a fenced generation writes nothing, and its mount rejoins."""

import contextlib
import errno
import hashlib
import itertools
import os
import subprocess
import time

import pytest

from farm_load import FarmLoad
from fault_cluster import CACHE_LEASE_SECONDS, KIB, MIB, RESERVED_AREA_SIZE, sleep_until
from file_agent import FileAgent, generate_data
from harness import ARENAFS, TIMEOUT_SECONDS, wait_until
from tcp_proxy import FORWARD, HOLD, Direction

PAUSE_SECONDS = 10
FENCE_LIMIT_SECONDS = 7
# One cache lease, and a quarter for the drift margin and the operation itself.
WAIT_LIMIT_SECONDS = 1.25 * CACHE_LEASE_SECONDS


def hash_arenas(cluster):
    digests = []
    for path in cluster.get_lun_paths():
        with open(path, "rb") as lun:
            lun.seek(RESERVED_AREA_SIZE)
            digests.append(hashlib.file_digest(lun, "sha256").hexdigest())
    return digests


def fill_array(directory):
    """Writes files until ENOSPC. Returns the names of the whole ones, which are their seeds."""
    names = []
    for name in map("filler-{}".format, itertools.count()):
        try:
            (directory / name).write_bytes(generate_data(name, MIB))
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return names
        names.append(name)


def test_paused_mount_is_fenced_and_rejoins(start_cluster, is_timed, record_duration):
    cluster = start_cluster(mounts=8 if is_timed else 4)
    paused_path, other_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
    load = FarmLoad(cluster, faulty_indexes=[0])
    agent = FileAgent(cluster)
    (other_path / "scene").write_bytes(b"scene")
    read_descriptor = agent.run_call("open", paused_path / "scene", os.O_RDONLY)
    write_descriptor = agent.create_file(paused_path / "frame", "synced", 64 * KIB)
    old_generation = cluster.get_member("mount-0")["generation"]
    old_pid = cluster.get_pid("mount-0")
    assert not agent.run_call("access", paused_path / "published", os.F_OK)
    agent.run_call("write_data", write_descriptor, "queued", 64 * KIB)

    pause_time = time.monotonic()
    with cluster.pause_processes("mount-0"):
        (other_path / "published").mkdir()
        record_duration("mutation of a name that the paused mount caches",
                        time.monotonic() - pause_time, WAIT_LIMIT_SECONDS)
        cluster.wait_for_confirmed_fences(["mount-0"])
        record_duration("fence confirmed", time.monotonic() - pause_time, FENCE_LIMIT_SECONDS)
        (other_path / "frame").write_bytes(b"rendered again")
        sleep_until(pause_time + PAUSE_SECONDS)
    resume_time = time.monotonic()
    cluster.wait_until_writable(0)
    record_duration("rejoined after waking", time.monotonic() - resume_time)

    assert (paused_path / "published").is_dir()
    assert agent.try_call("write_data", write_descriptor, "late", KIB).error_number == errno.EIO
    assert agent.try_call("fsync", write_descriptor).error_number == errno.EIO
    assert agent.try_call("close", write_descriptor).error_number == errno.EIO
    assert agent.run_call("read_data", read_descriptor, 5) == b"scene".hex()
    load.wait_for_frames()
    report = load.stop()
    record_duration("slowest frame of the other mounts",
                    load.get_healthy_maximum_seconds(report, "max_ms"), WAIT_LIMIT_SECONDS)
    load.verify_frames()
    assert {(path / "frame").read_bytes() for path in cluster.get_mount_paths()} == {
        b"rendered again"}
    assert cluster.get_pid("mount-0") == old_pid
    assert cluster.get_member("mount-0")["generation"] > old_generation
    [fence] = cluster.get_fences()
    assert (fence["member"], fence["generation"]) == ("mount-0", old_generation)
    assert "lease expired" in fence["cause"]
    assert "/frame" in [event.get("path") for event in cluster.get_events()]


@pytest.mark.parametrize("wakes_first", [False, True], ids=["release_first", "wake_first"])
def test_stale_writes_do_not_change_regranted_arenas(start_cluster, wakes_first):
    cluster = start_cluster(size="128M", arena_size="4M", paths=1, has_trash=False)
    paused_path = cluster.get_mount_path(0)
    network = cluster.insert_proxies([0])
    load = FarmLoad(cluster, mount_indexes=[1, 2])
    agent = FileAgent(cluster)
    # This opens every connection, so that the proxies hold writes and not handshakes.
    descriptor = agent.create_file(paused_path / "frame", "synced", 16 * MIB)
    network.array.set_policy(HOLD, Direction.REQUESTS)
    agent.run_call("write_data", descriptor, "stale", 3 * MIB + 64 * KIB)
    wait_until(lambda: network.array.count_buffered_request_bytes() > MIB, "writes were held")
    cluster.pause("mount-0")
    pause_time = time.monotonic()
    assert cluster.get_member("mount-0")["arena_count"] > 0

    cluster.wait_for_confirmed_fences(["mount-0"])
    load.wait_for_frames()
    load.stop()
    filler_names = fill_array(cluster.get_mount_path(1))
    status = cluster.get_status()
    assert cluster.get_member("mount-0")["arena_count"] == 0
    # Less is free than the held writes cover, so some of their blocks hold other data.
    assert status["free_bytes"] < network.array.count_buffered_request_bytes()
    expected_digests = hash_arenas(cluster)
    sleep_until(pause_time + PAUSE_SECONDS)

    def wake_mount():
        cluster.resume("mount-0")
        cluster.wait_until_writable(0)

    def release_writes():
        network.array.set_policy(FORWARD)
        wait_until(lambda: network.array.count_buffered_request_bytes() == 0, "writes arrived")
        wait_until(lambda: cluster.get_status()["rejected_write_count"]
                   > status["rejected_write_count"], "a write was rejected")

    for step in [wake_mount, release_writes] if wakes_first else [release_writes, wake_mount]:
        step()
    assert agent.try_call("close", descriptor).error_number == errno.EIO
    for name in filler_names:
        assert (paused_path / name).read_bytes() == generate_data(name, MIB), name
    assert (cluster.get_mount_path(2) / "frame").read_bytes() == generate_data("synced", 16 * MIB)
    load.verify_frames([0, 1, 2])
    assert hash_arenas(cluster) == expected_digests


def test_fence_command_waits_until_admitted_writes_are_drained(start_cluster):
    cluster = start_cluster(block_servers=1, paths=1)
    cluster.enable_disk_stalls("block-0")
    load = FarmLoad(cluster, faulty_indexes=[0])
    agent = FileAgent(cluster)
    descriptor = agent.create_file(cluster.get_mount_path(0) / "frame", "synced", 4 * MIB)
    old_generation = cluster.get_member("mount-0")["generation"]

    # Flushes complete, and so do the writes of the load, whose frames are smaller.
    with cluster.stall_disks("block-0", min_byte_count=256 * KIB):
        agent.run_call("write_data", descriptor, "admitted", 2 * MIB)
        cluster.wait_for_stalled_call("block-0")
        command = cluster.start_child(ARENAFS, "fence", "mount-0", "--config", cluster.config_path,
                                      stdout=subprocess.DEVNULL)
        wait_until(cluster.get_fences, "the fence was committed")
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(2)
        assert command.returncode is None
        assert cluster.get_fences()[0]["confirmation_time"] is None
    assert command.wait(TIMEOUT_SECONDS) == 0

    [fence] = cluster.get_fences()
    assert (fence["member"], fence["generation"]) == ("mount-0", old_generation)
    assert fence["confirmation_time"] is not None
    assert "administrator" in fence["cause"]
    assert cluster.get_counter("block.drain_waited") > 0
    assert agent.try_call("close", descriptor).error_number == errno.EIO
    wait_until(lambda: "/frame" in [event.get("path") for event in cluster.get_events()],
               "the failed close was listed")
    load.wait_for_frames()
    load.stop()
    load.verify_frames()
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == generate_data("synced", 4 * MIB)


def test_next_leader_finishes_a_fence_that_waits_for_a_block_server(start_cluster):
    cluster = start_cluster(paths=1)
    load = FarmLoad(cluster, faulty_indexes=[0])
    cluster.kill("block-0")
    cluster.pause("mount-0")
    wait_until(cluster.get_fences, "the fence was committed")
    cluster.kill(cluster.get_leader())
    assert cluster.get_members()["mount-0"]["state"] == "fencing"
    assert cluster.get_status()["fence_count"] == 0

    cluster.start_process("block-0")
    cluster.wait_for_confirmed_fences(["mount-0"])
    assert cluster.get_member("mount-0")["arena_count"] == 0
    cluster.resume("mount-0")
    load.wait_for_frames()
    load.stop()
    load.verify_frames()
    assert cluster.get_status()["fence_count"] == 1


def test_dirty_pages_of_a_fenced_mount_are_never_written_back(start_cluster):
    cluster = start_cluster()
    paused_path, other_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
    load = FarmLoad(cluster, faulty_indexes=[0])
    agent = FileAgent(cluster)
    descriptor = agent.create_file(paused_path / "frame", "synced", 64 * KIB)
    agent.run_call("map_file", descriptor, 64 * KIB)
    agent.run_call("write_mapping", descriptor, "dirty before the fence")
    expected_data = generate_data("rendered again", 64 * KIB)
    with cluster.pause_processes("mount-0"):
        cluster.run_command("fence", "mount-0")
        (other_path / "frame").write_bytes(expected_data)
    cluster.wait_until_writable(0)

    # The kernel writes all dirty pages back through the handle that was mapped last.
    new_descriptor = agent.run_call("open", paused_path / "frame", os.O_RDWR)
    agent.run_call("map_file", new_descriptor, 64 * KIB)
    agent.run_call("write_mapping", descriptor, "dirty after the fence")
    assert agent.try_call("sync_and_unmap_file", descriptor).error_number == errno.EIO
    agent.try_call("sync_and_unmap_file", new_descriptor)
    agent.try_call("close", new_descriptor)
    agent.try_call("close", descriptor)
    load.wait_for_frames()
    load.stop()
    for path in cluster.get_mount_paths():
        assert (path / "frame").read_bytes() == expected_data
