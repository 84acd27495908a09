"""P1: a replica with an old, empty or corrupt directory loses no acknowledged entry."""

import os
import shutil
import time

import pytest

from farm_load import FarmLoad
from harness import wait_until

# Several election timeouts.
OBSERVATION_SECONDS = 4
MARKER_NAME = "acknowledged-last"


def save_directory(cluster, name):
    with cluster.pause_processes(name):
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.old")


def restore_old_directory(directory):
    shutil.rmtree(directory)
    directory.with_suffix(".old").rename(directory)


def empty_directory(directory):
    shutil.rmtree(directory)
    directory.mkdir()


def corrupt_marker_entry(directory):
    """Flips one bit in the log entry that creates MARKER_NAME."""
    corrupted_count = 0
    for path in filter(os.path.isfile, directory.rglob("*")):
        data = bytearray(path.read_bytes())
        offset = data.find(MARKER_NAME.encode())
        if offset >= 0:
            data[offset] ^= 1
            path.write_bytes(data)
            corrupted_count += 1
    assert corrupted_count > 0


def overwrite_all_files(directory):
    for path in filter(os.path.isfile, directory.rglob("*")):
        with open(path, "r+b") as file:
            file.write(os.urandom(path.stat().st_size))


def contains_marker(directory):
    return any(MARKER_NAME.encode() in path.read_bytes()
               for path in directory.rglob("*") if path.is_file())


def list_replicas_from_leader(cluster):
    leader = cluster.get_leader()
    return [leader] + [name for name in cluster.get_names("metadata") if name != leader]


def assert_nothing_lost(cluster, load):
    for index in range(len(cluster.get_mount_paths())):
        cluster.wait_until_writable(index)
    load.wait_for_frames()
    load.stop(allow_errors_everywhere=True)
    cluster.restart_mounts([0])
    assert (cluster.get_mount_path(0) / MARKER_NAME).is_dir()
    load.verify_frames()
    assert cluster.get_fences() == []


with_each_damage = pytest.mark.parametrize("damage_directory", [
    restore_old_directory, empty_directory, corrupt_marker_entry, overwrite_all_files])


@with_each_damage
def test_damaged_leader_catches_up(start_cluster, is_timed, record_duration, damage_directory):
    cluster = start_cluster()
    load = FarmLoad(cluster)
    name = cluster.get_leader()
    save_directory(cluster, name)
    (cluster.get_mount_path(0) / MARKER_NAME).mkdir()
    load.wait_for_frames()
    cluster.kill(name)
    damage_directory(cluster.directory / name)
    load.wait_for_frames()
    applied_index = cluster.get_server(cluster.get_leader())["applied_index"]

    start_time = time.monotonic()
    cluster.start_process(name)
    wait_until(lambda: cluster.get_server(name)["state"] in ("follower", "leader"),
               f"{name} recovered")
    record_duration("replica recovered", time.monotonic() - start_time)
    wait_until(lambda: cluster.get_server(name)["applied_index"] >= applied_index,
               f"{name} applied the log")
    assert contains_marker(cluster.directory / name)
    assert cluster.get_server(name)["counters"]["raft.recovery_finished"] > 0

    # From here on, every majority includes the repaired replica.
    cluster.kill(next(other for other in list_replicas_from_leader(cluster) if other != name))
    load.wait_for_frames()
    cluster.start()
    assert_nothing_lost(cluster, load)


@with_each_damage
def test_damaged_replica_waits_for_the_only_other_copy(start_cluster, is_timed, record_duration,
                                                       damage_directory):
    cluster = start_cluster()
    load = FarmLoad(cluster)
    holder, damaged, stale = list_replicas_from_leader(cluster)
    cluster.kill(stale)
    load.wait_for_frames()
    save_directory(cluster, damaged)
    (cluster.get_mount_path(0) / MARKER_NAME).mkdir()
    cluster.kill(holder, damaged)
    damage_directory(cluster.directory / damaged)
    assert not contains_marker(cluster.directory / damaged)

    cluster.start_process(damaged)
    cluster.start_process(stale)
    wait_until(lambda: cluster.get_counter("raft.election_behind_watermark")
               or cluster.get_status()["leader"], "an election ended")
    time.sleep(OBSERVATION_SECONDS)
    status = cluster.get_status()
    assert status["leader"] is None
    for server in status["metadata_servers"]:
        if server["name"] != holder:
            assert server["state"] == "recovering" and server["problem"]

    start_time = time.monotonic()
    cluster.start_process(holder)
    cluster.get_leader()
    record_duration("leader elected after the copy returned", time.monotonic() - start_time)
    assert_nothing_lost(cluster, load)


def test_restarted_majority_with_every_entry_does_not_wait(start_cluster):
    """The control for the test above: it is the damage that makes the replicas wait."""
    cluster = start_cluster()
    load = FarmLoad(cluster)
    holder, intact, stale = list_replicas_from_leader(cluster)
    cluster.kill(stale)
    load.wait_for_frames()
    (cluster.get_mount_path(0) / MARKER_NAME).mkdir()
    cluster.kill(holder, intact)

    cluster.start_process(intact)
    cluster.start_process(stale)
    assert cluster.get_leader() != holder
    assert cluster.get_counter("raft.election_validated_by_watermark") > 0
    cluster.start()
    assert_nothing_lost(cluster, load)
