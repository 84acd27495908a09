"""A slow store or network fences no live member, and a mass death harms no survivor."""

import errno
import os
import time

import pytest

from farm_load import FarmLoad
from fault_cluster import KIB, MEMBERSHIP_LEASE_SECONDS, get_mount_names, sleep_until
from file_agent import FileAgent, generate_data
from harness import wait_until
from tcp_proxy import FORWARD, Direction, Policy

# The LUN files are sparse. With arenas this large, no mount fills one during a test.
CLUSTER_FLAGS = {"size": "256G", "arena_size": "128M"}
PIECE_SIZE = 64 * KIB


def pause_leader(cluster):
    return cluster.pause_processes(cluster.get_leader())


def pause_replicas(cluster):
    return cluster.pause_processes(*cluster.get_names("metadata"))


def stall_leader_disk(cluster):
    return cluster.stall_disks(cluster.get_leader())


def stall_all_disks(cluster):
    return cluster.stall_disks(*cluster.get_names("metadata"))


class OpenFile:
    """A file whose mount has accepted writes that it has had no time to commit."""

    def __init__(self, cluster, mount_index, name):
        self._cluster = cluster
        self._name = name
        self._agent = FileAgent(cluster)
        self._descriptor = self._agent.create_file(
            cluster.get_mount_path(mount_index) / name, "synced", PIECE_SIZE)

    def write_before_fault(self):
        self._agent.run_call("write_data", self._descriptor, "accepted", PIECE_SIZE)

    def start_close(self):
        self._agent.start_call("close", self._descriptor)

    def verify_contents(self, reader_index):
        """Asserts that the accepted data is committed, whether or not the close failed."""
        assert self._agent.wait_for_outcome().error_number in (0, errno.EIO)
        path = self._cluster.get_mount_path(reader_index) / self._name
        expected_data = generate_data("synced", PIECE_SIZE) + generate_data("accepted", PIECE_SIZE)
        wait_until(lambda: path.stat().st_size == len(expected_data), f"{path} was committed")
        assert path.read_bytes() == expected_data


def assert_members_unchanged(cluster, old_members):
    """A mount may acquire more arenas, but loses one only by filling it."""
    assert cluster.get_fences() == []
    assert cluster.get_counter("metadata_server.grants_recalled") == 0
    for name, member in cluster.get_members().items():
        assert member["generation"] == old_members[name]["generation"], name
        assert member["arena_count"] >= old_members[name]["arena_count"] > 0, name


def count_interruptions(cluster):
    return (cluster.get_counter("metadata_server.term_started")
            + cluster.get_counter("metadata_server.timers_restarted"))


@pytest.mark.parametrize("mount_count, durations", [
    pytest.param(8, [8], id="8_mounts"),
    pytest.param(120, [1, 5, 10, 30], id="120_mounts", marks=pytest.mark.long)])
@pytest.mark.parametrize("inject_fault",
                         [pause_leader, pause_replicas, stall_leader_disk, stall_all_disks])
def test_stalled_store_fences_nobody(start_cluster, record_duration, inject_fault, mount_count,
                                     durations):
    cluster = start_cluster(mounts=mount_count, **CLUSTER_FLAGS)
    cluster.enable_disk_stalls(*cluster.get_names("metadata"))
    for duration in durations:
        load = FarmLoad(cluster)
        open_file = OpenFile(cluster, 0, f"open-{duration}")
        old_members = cluster.get_members()
        old_interruption_count = count_interruptions(cluster)
        open_file.write_before_fault()
        with inject_fault(cluster):
            open_file.start_close()
            time.sleep(duration)
        end_time = time.monotonic()
        cluster.wait_until_writable(1)
        record_duration(f"first mutation after a fault of {duration} s",
                        time.monotonic() - end_time)

        open_file.verify_contents(reader_index=1)
        load.wait_for_frames()
        # A wrong fence would be proposed within one lease of the fault's end.
        sleep_until(end_time + MEMBERSHIP_LEASE_SECONDS + 1)
        # Leases lapse only if no replica can renew them.
        report = load.stop(allow_errors_everywhere=inject_fault is pause_replicas and duration > 1)
        record_duration(f"longest stall with {report['error_count']} errors",
                        report["phases"]["frames"]["longest_stall_ms"] / 1000)
        load.verify_frames()
        assert_members_unchanged(cluster, old_members)
        if inject_fault in (pause_leader, pause_replicas):
            assert count_interruptions(cluster) > old_interruption_count
        elif duration > 1:
            assert cluster.get_counter("raft.leader_disk_stalled") > 0


@pytest.mark.parametrize("mount_count, durations", [
    pytest.param(8, [10], id="8_mounts"),
    pytest.param(120, [10, 30], id="120_mounts", marks=pytest.mark.long)])
def test_mass_expiry_delays_fences_of_late_mounts(start_cluster, record_duration, mount_count,
                                                  durations):
    cluster = start_cluster(mounts=mount_count, **CLUSTER_FLAGS)
    delayed_indexes = range(mount_count // 2)
    network = cluster.insert_proxies(delayed_indexes)
    for duration in durations:
        load = FarmLoad(cluster, faulty_indexes=delayed_indexes)
        open_file = OpenFile(cluster, 0, f"open-{duration}")
        old_members = cluster.get_members()
        old_delayed_fence_count = cluster.get_counter("metadata_server.fence_braked")
        open_file.write_before_fault()
        network.store.set_policy(Policy(delay_seconds=duration), Direction.REQUESTS)
        open_file.start_close()
        time.sleep(duration)
        network.store.set_policy(FORWARD)
        end_time = time.monotonic()
        for index in delayed_indexes:
            cluster.wait_until_writable(index)
        record_duration(f"all mounts recovered after a delay of {duration} s",
                        time.monotonic() - end_time)

        open_file.verify_contents(reader_index=mount_count - 1)
        wait_until(lambda: network.store.count_buffered_request_bytes() == 0,
                   "the delayed requests arrived")
        load.wait_for_frames()
        report = load.stop()
        assert report["error_count"] > 0
        record_duration("slowest frame of the other mounts",
                        load.get_healthy_maximum_seconds(report, "max_ms"))
        load.verify_frames()
        assert_members_unchanged(cluster, old_members)
        assert (cluster.get_counter("metadata_server.fence_braked")
                >= old_delayed_fence_count + len(delayed_indexes))


@pytest.mark.parametrize("mount_count, dead_count, timers", [
    pytest.param(8, 3, {"brake_hold": "5s"}, id="3_of_8"),
    pytest.param(120, 40, {}, id="40_of_120", marks=pytest.mark.long)])
def test_mounts_that_die_together_are_fenced(start_cluster, record_duration, mount_count,
                                             dead_count, timers):
    cluster = start_cluster(mounts=mount_count, **CLUSTER_FLAGS)
    if timers:
        cluster.set_timers(**timers)
    dead_names = get_mount_names(range(dead_count))
    surviving_indexes = range(dead_count, mount_count)
    load = FarmLoad(cluster, faulty_indexes=range(dead_count))

    kill_time = time.monotonic()
    cluster.kill(*dead_names)
    cluster.wait_for_confirmed_fences(dead_names)
    record_duration("all fences confirmed", time.monotonic() - kill_time)

    load.wait_for_frames(surviving_indexes)
    report = load.stop(allowed_errors=[errno.ENOTCONN, errno.ECONNABORTED])
    record_duration("slowest frame of the survivors",
                    load.get_healthy_maximum_seconds(report, "max_ms"))
    load.verify_frames(surviving_indexes[:4])
    assert sorted(fence["member"] for fence in cluster.get_fences()) == sorted(dead_names)
    assert cluster.get_counter("metadata_server.brake_expired") == dead_count
    members = cluster.get_members()
    assert [members[name]["arena_count"] for name in dead_names] == [0] * dead_count


def test_lock_waiter_overrides_the_mass_expiry_delay(start_cluster):
    cluster = start_cluster(mounts=5)
    cluster.set_timers(brake_hold="1h")
    load = FarmLoad(cluster, faulty_indexes=[0, 1, 2])
    holder, waiter = FileAgent(cluster), FileAgent(cluster)
    holder_descriptor = holder.create_file(cluster.get_mount_path(0) / "lock", "synced", KIB)
    holder.run_call("lockf", holder_descriptor, os.F_LOCK, 0)
    waiter_descriptor = waiter.run_call("open", cluster.get_mount_path(3) / "lock", os.O_RDWR)
    assert waiter.try_call("lockf", waiter_descriptor, os.F_TLOCK, 0).error_number == errno.EAGAIN

    with cluster.pause_processes(*get_mount_names(range(3))):
        waiter.run_call("lockf", waiter_descriptor, os.F_LOCK, 0)
    load.wait_for_frames()
    assert holder.try_call("write_data", holder_descriptor, "late", KIB).error_number == errno.EIO
    load.stop()
    assert [fence["member"] for fence in cluster.get_fences()] == ["mount-0"]
    assert cluster.get_counter("metadata_server.brake_overridden_by_lock") == 1
