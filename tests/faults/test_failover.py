"""LUNs with two paths survive the loss of a block server. See docs/failover.md."""

import os

import pytest
from fault_cluster import KIB, MIB
from harness import wait_until


def wait_for_move(cluster):
    wait_until(lambda: {lun["server"] for lun in cluster.get_status()["luns"]} == {"block-1"},
               "block-1 owns every LUN")


def wait_for_quarantine_end(cluster):
    wait_until(lambda: not any(lun["unfenced_servers"] for lun in cluster.get_status()["luns"]),
               "no LUN has an unfenced server")
    assert cluster.get_status()["withheld_bytes"] == 0


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_files_stay_readable_and_writable(start_cluster, fault):
    cluster = start_cluster(mounts=2, paths=2)
    assert cluster.get_status()["lun_ids_without_standby"] == []
    contents = {f"frame-{index}": os.urandom(2 * MIB) for index in range(16)}
    for name, data in contents.items():
        if name == "frame-8":
            getattr(cluster, fault)("block-0")
        (cluster.get_mount_path(0) / name).write_bytes(data)
    for name, data in contents.items():
        assert (cluster.get_mount_path(1) / name).read_bytes() == data
    wait_for_move(cluster)
    assert cluster.get_status()["lun_ids_without_standby"] == list(range(8))

    if fault == "kill":
        cluster.start_process("block-0")
    else:
        cluster.resume("block-0")
    wait_for_quarantine_end(cluster)
    wait_until(lambda: not cluster.get_status()["lun_ids_without_standby"], "block-0 is a standby")
    cluster.run_command("fsck")


def test_held_write_does_not_land_after_the_fence(start_cluster):
    cluster = start_cluster(mounts=2, size="64M", paths=2)
    cluster.enable_disk_stalls("block-0")
    stall_path = cluster.directory / "stalled-disks" / str(cluster.get_pid("block-0"))
    stall_path.write_text(f"{64 * KIB}\n")
    writer = cluster.start_child("dd", "if=/dev/urandom", f"of={cluster.get_mount_path(0)}/frame",
                                 "bs=1M", "count=8", "status=none")
    cluster.wait_for_stalled_call("block-0")
    cluster.pause("block-0")
    assert writer.wait(60) == 0
    wait_for_move(cluster)

    cluster.run_command("fence", "mount-0")
    assert not cluster.is_running("block-0")
    wait_for_quarantine_end(cluster)
