"""P3: a mount that is cut off fails its calls within a bound, and recovers by itself."""

import errno
import os
import time

import pytest

from farm_load import FarmLoad
from fault_cluster import KIB, MEMBERSHIP_LEASE_SECONDS, OPERATION_TIMEOUT_SECONDS, sleep_until
from file_agent import FileAgent, generate_data
from harness import wait_until
from tcp_proxy import BLACK_HOLE, FORWARD, HOLD, Direction

# Covers the wake-ups between the expiry of a timer and the return of a system call.
SCHEDULING_SECONDS = 0.1
FILE_SIZE = 256 * KIB


def start_lock_wait(cluster):
    """Returns an agent that waits on mount-0 for a lock that mount-1 holds."""
    holder, waiter = FileAgent(cluster), FileAgent(cluster)
    descriptor = holder.create_file(cluster.get_mount_path(1) / "lock", "lock", KIB)
    holder.run_call("lockf", descriptor, os.F_LOCK, 0)
    descriptor = waiter.run_call("open", cluster.get_mount_path(0) / "lock", os.O_RDWR)
    waiter.start_call("lockf", descriptor, os.F_LOCK, 0)
    return waiter


@pytest.mark.parametrize("directions, reaches_array", [
    pytest.param(Direction.BOTH, False, id="isolated"),
    pytest.param(Direction.BOTH, True, id="array_only"),
    pytest.param(Direction.REQUESTS, True, id="requests_lost"),
    pytest.param(Direction.REPLIES, True, id="replies_lost")])
def test_mount_without_a_lease_fails_calls_and_recovers(start_cluster, is_timed, record_duration,
                                                        directions, reaches_array):
    cluster = start_cluster()
    mount_path = cluster.get_mount_path(0)
    network = cluster.insert_proxies([0])
    load = FarmLoad(cluster, faulty_indexes=[0])
    lock_waiter = start_lock_wait(cluster)
    writer, mutator = FileAgent(cluster), FileAgent(cluster)
    descriptor = writer.create_file(mount_path / "frame", "synced", FILE_SIZE)
    read_descriptor = mutator.run_call("open", mount_path / "frame", os.O_RDONLY)
    mutator.run_call("read_data", read_descriptor, FILE_SIZE)

    network.store.set_policy(BLACK_HOLE, directions)
    network.array.set_policy(FORWARD if reaches_array else BLACK_HOLE)
    cut_time = time.monotonic()
    mutator.start_call("mkdir", mount_path / "directory")
    if writer.try_call("write_data", descriptor, "accepted", KIB).error_number == 0:
        assert writer.try_call("fsync", descriptor).error_number == errno.EIO
    outcomes = [mutator.wait_for_outcome(), lock_waiter.wait_for_outcome()]
    assert [outcome.error_number for outcome in outcomes] == [errno.EIO, errno.EIO]
    record_duration("waiting calls failed", max(each.end_time for each in outcomes) - cut_time,
                    MEMBERSHIP_LEASE_SECONDS + SCHEDULING_SECONDS)

    start_time = time.monotonic()
    assert writer.try_call("write_data", descriptor, "late", KIB).error_number == errno.EIO
    for call in [("read_data", read_descriptor, FILE_SIZE), ("stat", mount_path / "frame"),
                 ("stat", mount_path / "absent"), ("listdir", mount_path),
                 ("open", mount_path / "new", os.O_WRONLY | os.O_CREAT)]:
        assert mutator.try_call(*call).error_number == errno.EIO, call
    record_duration("six new calls failed", time.monotonic() - start_time, SCHEDULING_SECONDS)

    cluster.wait_for_confirmed_fences(["mount-0"])
    record_duration("fence confirmed", time.monotonic() - cut_time)
    network.store.set_policy(FORWARD)
    network.array.set_policy(FORWARD)
    heal_time = time.monotonic()
    cluster.wait_until_writable(0)
    record_duration("recovered after the partition", time.monotonic() - heal_time)
    assert mutator.run_call("read_data", read_descriptor, FILE_SIZE) == generate_data(
        "synced", FILE_SIZE).hex()
    load.wait_for_frames()
    load.stop()
    load.verify_frames()
    assert [fence["member"] for fence in cluster.get_fences()] == ["mount-0"]


@pytest.mark.parametrize("is_fenced", [True, False], ids=["fenced", "braked"])
def test_failed_rename_does_not_take_effect_after_recovery(start_cluster, is_fenced):
    cluster = start_cluster(mounts=5)
    mount_path = cluster.get_mount_path(0)
    # Three silent mounts engage the mass-expiry delay.
    held_indexes = [0] if is_fenced else [0, 1, 2]
    network = cluster.insert_proxies(held_indexes)
    load = FarmLoad(cluster, mount_indexes=[3, 4])
    agent = FileAgent(cluster)
    (mount_path / "source").touch()
    descriptor = agent.run_call("open", mount_path / "source", os.O_RDONLY)
    # The lookups are cached, so the first request that is held is the rename itself.
    wait_until(lambda: not agent.run_call("access", mount_path / "target", os.F_OK), "a lookup")
    agent.run_call("access", mount_path / "source", os.F_OK)
    network.store.set_policy(HOLD, Direction.REQUESTS)
    assert agent.try_call("rename", mount_path / "source",
                          mount_path / "target").error_number == errno.EIO
    if is_fenced:
        cluster.wait_for_confirmed_fences(["mount-0"])

    # Mounts that reached a follower first would attract the leadership, and the held rename would
    # then not reach the state machine.
    leader_index = cluster.get_names("metadata-").index(cluster.get_leader())
    network.store[leader_index].set_policy(FORWARD, include_open_connections=False)
    cluster.wait_until_writable(0)
    assert (mount_path / "source").exists()
    counter_name = "metadata_server.fenced_request" if is_fenced else "metadata.sequence_aborted"
    old_refusal_count = cluster.get_counter(counter_name)
    network.store.set_policy(FORWARD)
    wait_until(lambda: cluster.get_counter(counter_name) > old_refusal_count,
               "the held rename was refused")

    agent.run_call("close", descriptor)
    load.stop()
    for path in cluster.get_mount_paths():
        assert (path / "source").exists() and not (path / "target").exists()
    assert len(cluster.get_fences()) == is_fenced


@pytest.mark.parametrize("directions, timeout_seconds", [
    pytest.param(Direction.REQUESTS, 8, id="requests_lost"),
    pytest.param(Direction.REPLIES, 8, id="replies_lost"),
    pytest.param(Direction.BOTH, OPERATION_TIMEOUT_SECONDS, id="default_timeout",
                 marks=pytest.mark.long)])
def test_mount_without_the_array_fails_data_calls(start_cluster, record_duration, directions,
                                                  timeout_seconds):
    cluster = start_cluster()
    if timeout_seconds != OPERATION_TIMEOUT_SECONDS:
        cluster.set_timers(operation_timeout=f"{timeout_seconds}s")
    mount_path, other_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
    network = cluster.insert_proxies([0])
    load = FarmLoad(cluster, faulty_indexes=[0])
    (other_path / "plate").write_bytes(generate_data("plate", FILE_SIZE))
    reader, writer = FileAgent(cluster), FileAgent(cluster)
    write_descriptor = writer.create_file(mount_path / "frame", "synced", FILE_SIZE)

    network.array.set_policy(BLACK_HOLE, directions)
    read_descriptor = reader.run_call("open", mount_path / "plate", os.O_RDONLY)
    writer.run_call("write_data", write_descriptor, "accepted", FILE_SIZE)
    start_time = time.monotonic()
    reader.start_call("read_data", read_descriptor, FILE_SIZE)
    writer.start_call("fsync", write_descriptor)
    (mount_path / "directory").mkdir()
    assert (other_path / "directory").is_dir()
    for name, agent in [("read", reader), ("fsync", writer)]:
        outcome = agent.wait_for_outcome()
        assert outcome.error_number == errno.EIO, name
        assert outcome.end_time - start_time >= timeout_seconds, name
        record_duration(f"{name} failed", outcome.end_time - start_time,
                        timeout_seconds + SCHEDULING_SECONDS)
    assert (other_path / "frame").read_bytes() == generate_data("synced", FILE_SIZE)

    network.array.set_policy(FORWARD)
    heal_time = time.monotonic()
    (mount_path / "next-frame").write_bytes(b"frame")
    record_duration("first file written after the partition", time.monotonic() - heal_time)
    # Reads of a file have a short timeout for half a second after one has timed out.
    sleep_until(heal_time + 0.5)
    assert reader.run_call("read_data", read_descriptor, FILE_SIZE) == generate_data(
        "plate", FILE_SIZE).hex()
    load.wait_for_frames()
    load.stop()
    load.verify_frames()
    assert cluster.get_fences() == []
