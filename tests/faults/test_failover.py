"""LUNs with two paths survive the loss of a block server. See docs/failover.md."""

import errno
import os
from functools import partial

import pytest
from case_storage_loss import enable_storage_loss, get_owners
from farm_load import FarmLoad
from fault_cluster import KIB, MIB
from harness import wait_until
from tcp_proxy import BLACK_HOLE, FORWARD, ProxyGroup


def wait_for_failback(cluster):
    owners = {lun["id"]: server["name"] for server in cluster.load_config()["block_servers"]
              for lun in server["luns"]}
    wait_until(lambda: get_owners(cluster) == owners, "each LUN has its preferred owner")


def wait_for_move(cluster):
    wait_until(lambda: set(get_owners(cluster).values()) == {"block-1"}, "block-1 owns every LUN")


def wait_for_quarantine_end(cluster):
    def is_quarantine_over():
        status = cluster.get_status()
        return status.get("withheld_bytes") == 0 and not any(
            lun["unfenced_servers"] for lun in status["luns"])

    wait_until(is_quarantine_over, "no LUN has an unfenced server or a quarantined arena")


def write_frames(cluster):
    """Writes to every LUN, and returns the contents by name."""
    contents = {f"frame-{index}": os.urandom(2 * MIB) for index in range(16)}
    for name, data in contents.items():
        (cluster.get_mount_path(0) / name).write_bytes(data)
    return contents


def verify_frames(cluster, contents, mount_index=1):
    for name, data in contents.items():
        assert (cluster.get_mount_path(mount_index) / name).read_bytes() == data, name


@pytest.mark.parametrize("fault", ["kill", "pause", "cut_off", "kill_with_leader"])
def test_lost_server_causes_no_error_and_returns(start_cluster, fault):
    cluster = start_cluster()
    cluster.set_timers(failback_delay="1s")
    proxies = ProxyGroup()
    if fault == "cut_off":
        proxies += cluster.insert_store_proxies("block-0")
        proxies += cluster.insert_proxies([0, 1, 2]).array[:1]
    assert cluster.get_status()["lun_ids_without_standby"] == []
    contents = write_frames(cluster)
    load = FarmLoad(cluster)

    proxies.set_policy(BLACK_HOLE)
    if fault == "pause":
        cluster.pause("block-0")
    elif fault != "cut_off":
        cluster.kill("block-0", *([cluster.get_leader()] if fault == "kill_with_leader" else []))
    verify_frames(cluster, contents)
    wait_for_move(cluster)
    load.wait_for_frames()
    if fault != "cut_off":
        assert cluster.get_status()["lun_ids_without_standby"] == sorted(get_owners(cluster))
        cluster.run_command("fsck")

    proxies.set_policy(FORWARD)
    if fault == "pause" and cluster.is_running("block-0"):
        cluster.resume("block-0")
    cluster.start()
    wait_for_failback(cluster)
    wait_for_quarantine_end(cluster)
    load.wait_for_frames()
    load.stop()
    load.verify_frames()
    verify_frames(cluster, contents, mount_index=2)
    cluster.run_command("wait-healthy")
    assert cluster.get_status()["lun_ids_without_standby"] == []
    assert cluster.get_fences() == []


@pytest.mark.parametrize("fault", ["failed_storage", "stalled_storage", "cut_off_from_mounts"])
def test_failed_path_causes_no_error_and_returns(start_cluster, is_timed, record_duration, fault):
    """block-0 keeps sending heartbeats, and nobody restarts it."""
    mount_count = 120 if is_timed else 3
    cluster = start_cluster(mounts=mount_count, size="48G" if is_timed else "1G")
    cluster.set_timers(failback_delay="1s")
    if fault == "cut_off_from_mounts":
        proxies = ProxyGroup(cluster.insert_proxies(range(mount_count)).array[:1])
        start_fault, end_fault = (partial(proxies.set_policy, policy)
                                  for policy in (BLACK_HOLE, FORWARD))
    else:
        environment = {"STORAGE_QUEUES": "1"} if fault == "stalled_storage" else {}
        flag_path = enable_storage_loss(cluster, "block-0", **environment)
        start_fault, end_fault = flag_path.touch, flag_path.unlink
    wait_for_failback(cluster)
    load = FarmLoad(cluster)

    start_fault()
    wait_for_move(cluster)
    load.wait_for_frames()
    end_fault()
    wait_for_failback(cluster)
    wait_for_quarantine_end(cluster)
    load.wait_for_frames()
    record_duration("slowest frame", load.get_healthy_maximum_seconds(load.stop(), "max_ms"), 3)
    load.verify_frames()
    cluster.run_command("wait-healthy")
    assert cluster.get_fences() == []
    cluster.run_command("fence", "mount-0")


def fill_volume(directory):
    """Returns the contents of the files that were closed without an error, by name."""
    contents = {}
    with pytest.raises(OSError) as failure:
        while True:
            name, data = f"filler-{len(contents)}", os.urandom(MIB // 2)
            (directory / name).write_bytes(data)
            contents[name] = data
    assert failure.value.errno == errno.ENOSPC
    return contents


@pytest.mark.parametrize("trigger", ["member_fence", "space_shortage"])
def test_held_write_does_not_land_after_the_fence(start_cluster, trigger):
    cluster = start_cluster(mounts=2, size="64M")
    cluster.set_timers(failback_delay="1s")
    cluster.enable_disk_stalls("block-0")
    wait_for_failback(cluster)
    scratch_path = cluster.get_mount_path(0) / "scratch"
    with cluster.stall_disks("block-0", min_byte_count=64 * KIB):
        writer = cluster.start_child("dd", "if=/dev/urandom", f"of={scratch_path}", "bs=1M",
                                     "count=8", "status=none")
        cluster.wait_for_stalled_call("block-0")
        cluster.pause("block-0")
        assert writer.wait(60) == 0
        wait_for_move(cluster)
        scratch_path.unlink()
        if trigger == "member_fence":
            cluster.run_command("fence", "mount-0")
            assert not cluster.is_running("block-0")
        contents = fill_volume(cluster.get_mount_path(1))
        wait_for_quarantine_end(cluster)
        assert not cluster.is_running("block-0"), "the quarantine has ended beside a held write"
    verify_frames(cluster, contents, mount_index=0)
