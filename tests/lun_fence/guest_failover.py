"""Block servers fail over on Linux's targets. test_guest.py runs this file."""

import hashlib
import os

import pytest
from administration import edit_config
from fault_cluster import KIB, MIB, FaultCluster
from guest_array import clear_reservation, create_array, write_through_path
from harness import wait_until
from lun_writers import BLOCK_SIZE
from tcp_proxy import FORWARD, HOLD

# No arena covers the last MiB.
LUN_SIZE = 67 * MIB
LAST_BLOCK_INDEX = LUN_SIZE // BLOCK_SIZE - 1
FIRST_ARENA_OFFSET = 2 * MIB


@pytest.fixture
def array(reservation_method):
    return create_array(reservation_method, 2, LUN_SIZE)


@pytest.fixture
def hosts(array):
    return [array.connect_host(name) for name in "ab"]


@pytest.fixture
def cluster(create_cluster, array, hosts):
    """Each of two block servers is a host of `array`, and the preferred owner of one LUN."""
    cluster = create_cluster(cluster_type=FaultCluster)
    cluster.start(mounts=2, metadata_servers=1, size="64M", arena_size="4M")
    cluster.stop()
    with edit_config(cluster) as config:
        for index, server in enumerate(config["block_servers"]):
            devices = list(map(str, hosts[index].devices))
            server["luns"] = [
                {"id": index, "path": devices[index], "direct_io": True, "fence": array.method}]
            server["standby_luns"] = [{"id": 1 - index, "path": devices[1 - index]}]
        config["timers"] = {"failback_delay": "1s"}
    cluster.run_command("format", "--force")
    cluster.start()
    return cluster


def wait_for_owners(cluster, *expected_owners, allows_withheld_space=False):
    """A fenced server that has not reported its drain keeps its arenas for 120 s."""
    def has_fenced_all_earlier_owners():
        status = cluster.get_status()
        luns = [(lun["server"], lun["unfenced_servers"]) for lun in status.get("luns", [])]
        return luns == [(name, []) for name in expected_owners] and (
            allows_withheld_space or status["withheld_bytes"] == 0)

    wait_until(has_fenced_all_earlier_owners, f"only {expected_owners} could write")


def write_frames(cluster, prefix):
    contents = {f"{prefix}-{index}": os.urandom(MIB) for index in range(12)}
    for name, data in contents.items():
        (cluster.get_mount_path(0) / name).write_bytes(data)
    return contents


def verify_frames(cluster, contents):
    for name, data in contents.items():
        assert (cluster.get_mount_path(1) / name).read_bytes() == data, name
    cluster.run_command("fsck")


def hash_arenas(array):
    return [hashlib.md5(image.read_bytes()[FIRST_ARENA_OFFSET:]).digest() for image in array.images]


def test_luns_move_and_no_write_of_the_old_owner_lands(array, cluster):
    cluster.enable_disk_stalls("block-0")
    wait_for_owners(cluster, "block-0", "block-1")
    contents = write_frames(cluster, "first")
    held_data = os.urandom(8 * MIB)
    (cluster.directory / "held").write_bytes(held_data)

    with cluster.stall_disks("block-0", min_byte_count=64 * KIB):
        writer = cluster.start_child("cp", cluster.directory / "held", cluster.get_mount_path(0))
        cluster.wait_for_stalled_call("block-0")
        cluster.pause("block-0")
        assert writer.wait(150) == 0
        wait_for_owners(cluster, "block-1", "block-1", allows_withheld_space=True)
        contents |= write_frames(cluster, "second") | {"held": held_data}
        expected_hashes = hash_arenas(array)
    cluster.resume("block-0")
    wait_for_owners(cluster, "block-0", "block-1")
    assert hash_arenas(array) == expected_hashes

    cluster.kill("block-1")
    contents |= write_frames(cluster, "third")
    wait_for_owners(cluster, "block-0", "block-0", allows_withheld_space=True)
    cluster.start()
    wait_for_owners(cluster, "block-0", "block-1", allows_withheld_space=True)
    cluster.run_command("lun", "move", 1, "--reuse-space")
    wait_for_owners(cluster, "block-0", "block-1")
    verify_frames(cluster, contents)


def test_lost_connections_and_reservations_cause_no_error(array, hosts, cluster):
    wait_for_owners(cluster, "block-0", "block-1")
    contents = write_frames(cluster, "first")
    hosts[0].proxies.set_policy(HOLD)
    try:
        contents |= write_frames(cluster, "second")
        wait_for_owners(cluster, "block-1", "block-1", allows_withheld_space=True)
        expected_hashes = hash_arenas(array)
    finally:
        hosts[0].proxies.set_policy(FORWARD)
    wait_for_owners(cluster, "block-0", "block-1")
    assert hash_arenas(array) == expected_hashes

    hosts[0].send_path_message("fail_path")
    contents |= write_frames(cluster, "failed-paths")
    wait_for_owners(cluster, "block-1", "block-1", allows_withheld_space=True)
    hosts[0].send_path_message("reinstate_path")
    wait_for_owners(cluster, "block-0", "block-1")

    other_host = array.connect_host("c")
    for device in other_host.path_devices[0]:
        clear_reservation(device)
    contents |= write_frames(cluster, "third")
    for lun_id in range(2):
        wait_until(lambda: not write_through_path(other_host, 0, LAST_BLOCK_INDEX, lun_id),
                   f"LUN {lun_id} was reserved again")
    wait_for_owners(cluster, "block-0", "block-1")
    verify_frames(cluster, contents)
