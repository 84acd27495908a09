"""P1 and P3: a server that is killed under load causes no error and lifts no fence."""

import errno
import shutil
import time

import pytest

from farm_load import PEAK_LOAD, SMALL_FRAMES, FarmLoad
from fault_cluster import KIB, MIB
from file_agent import FileAgent, generate_data
from tcp_proxy import BLACK_HOLE, FORWARD

LEADER_STALL_LIMIT_SECONDS = 2


def start_peak_load(start_cluster, is_timed, **flags):
    cluster = start_cluster(**{"mounts": 8, "size": "4G"} if is_timed else {"mounts": 4}, **flags)
    return cluster, FarmLoad(cluster, options=PEAK_LOAD if is_timed else SMALL_FRAMES)


def test_killed_leader_causes_no_error(start_cluster, is_timed, record_duration):
    cluster, load = start_peak_load(start_cluster, is_timed)
    for _ in range(5 if is_timed else 2):
        old_leader, old_term = cluster.get_leader(), cluster.get_status()["term"]
        cluster.kill(old_leader)
        assert cluster.get_leader() != old_leader
        load.wait_for_frames()
        assert cluster.get_status()["term"] > old_term
        cluster.start()
        load.wait_for_frames()
    report = load.stop()
    record_duration("longest stall of any mount",
                    load.get_healthy_maximum_seconds(report, "longest_stall_ms"),
                    LEADER_STALL_LIMIT_SECONDS)
    load.verify_frames()
    assert cluster.get_fences() == []


def test_restarted_block_server_causes_no_error(start_cluster, is_timed, record_duration):
    cluster, load = start_peak_load(start_cluster, is_timed, paths=1)
    for names in [["block-0"], ["block-1"], ["block-0", "block-1"]]:
        old_luns = cluster.get_status()["luns"]
        cluster.kill(*names)
        cluster.start()
        load.wait_for_frames()
        for old_lun, lun in zip(old_luns, cluster.get_status()["luns"]):
            assert (lun["incarnation"] > old_lun["incarnation"]) == (lun["server"] in names)
    report = load.stop()
    record_duration("longest stall of any mount",
                    load.get_healthy_maximum_seconds(report, "longest_stall_ms"))
    cluster.restart_mounts([0])
    load.verify_frames()
    assert cluster.get_fences() == []


@pytest.mark.parametrize("is_paused", [False, True], ids=["killed", "paused"])
def test_new_writes_avoid_a_failed_block_server(start_cluster, is_timed, record_duration,
                                                is_paused):
    cluster = start_cluster(paths=1)
    load = FarmLoad(cluster)
    agent = FileAgent(cluster)
    descriptor = agent.create_file(cluster.get_mount_path(0) / "open", "synced", 8 * MIB)
    agent.run_call("write_data", descriptor, "in flight", 8 * MIB)
    cluster.pause("block-0") if is_paused else cluster.kill("block-0")
    failure_time = time.monotonic()

    agent.run_call("close", descriptor)
    for index in range(12):
        name = f"frame-{index}"
        (cluster.get_mount_path(index % 3) / name).write_bytes(generate_data(name, 4 * MIB))
        assert (cluster.get_mount_path((index + 1) % 3) / name).read_bytes() == generate_data(
            name, 4 * MIB)
    record_duration("13 files written", time.monotonic() - failure_time)
    assert cluster.get_server("block-0")["state"] == "unreachable"

    cluster.resume("block-0") if is_paused else cluster.start()
    assert (cluster.get_mount_path(1) / "open").read_bytes() == (
        generate_data("synced", 8 * MIB) + generate_data("in flight", 8 * MIB))
    load.wait_for_frames()
    load.stop()
    load.verify_frames()


@pytest.mark.parametrize("is_rolled_back", [False, True], ids=["current_lun", "old_lun"])
def test_fence_survives_a_block_server_restart(start_cluster, is_rolled_back):
    cluster = start_cluster(block_servers=1, size="128M", paths=1)
    # The mount must still trust its lease when it writes, however slow the machine is.
    cluster.set_timers(membership_lease="300s")
    network = cluster.insert_proxies([0])
    agent = FileAgent(cluster)
    descriptor = agent.create_file(cluster.get_mount_path(0) / "frame", "synced", 64 * KIB)
    FarmLoad(cluster, mount_indexes=[1, 2]).stop()
    for path in cluster.get_lun_paths():
        shutil.copyfile(path, path.with_suffix(".old"))

    # The writes that these proxies discard are resent after the restart.
    network.array.set_policy(BLACK_HOLE)
    agent.run_call("write_data", descriptor, "stale", MIB)
    network.store.set_policy(BLACK_HOLE)
    cluster.run_command("fence", "mount-0")
    cluster.kill("block-0")
    if is_rolled_back:
        for path in cluster.get_lun_paths():
            path.with_suffix(".old").replace(path)
    cluster.start_process("block-0")
    load = FarmLoad(cluster, mount_indexes=[1, 2])
    network.array.set_policy(FORWARD)

    # The mount cannot reach the store, so only the block server can have reported the fence.
    assert agent.try_call("fsync", descriptor).error_number == errno.EIO
    assert "is fenced; rejoining" in cluster.read_log("mount-0")
    network.store.set_policy(FORWARD)
    cluster.wait_until_writable(0)
    load.stop()
    load.verify_frames([0, 1, 2])
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == generate_data("synced", 64 * KIB)
