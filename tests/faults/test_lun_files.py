"""P4: a block server with a wrong or rolled-back LUN file serves no wrong byte."""

import errno
import shutil

import pytest

from farm_load import FarmLoad, assert_safe_report
from fault_cluster import MIB, RESERVED_AREA_SIZE
from file_agent import generate_data
from harness import TIMEOUT_SECONDS, wait_until

# A failover would hide the fault of the LUN files.
CLUSTER_FLAGS = {"size": "64M", "arena_size": "1M", "paths": 1}
FILE_NAMES = [f"plate-{index}" for index in range(36)]


def write_files(directory, version):
    for name in FILE_NAMES:
        (directory / name).write_bytes(generate_data(f"{name}.{version}", MIB))


def count_unreadable_files(directory, version):
    """Asserts that each file either has the contents of `version` or fails with EIO."""
    unreadable_count = 0
    for name in FILE_NAMES:
        try:
            assert (directory / name).read_bytes() == generate_data(f"{name}.{version}", MIB), name
        except OSError as error:
            assert error.errno == errno.EIO, name
            unreadable_count += 1
    return unreadable_count


def copy_luns(cluster, suffix):
    for path in cluster.get_lun_paths():
        shutil.copyfile(path, path.with_suffix(suffix))


def restore_luns(cluster, suffix):
    for path in cluster.get_lun_paths():
        shutil.copyfile(path.with_suffix(suffix), path)


def roll_back_luns(cluster):
    restore_luns(cluster, ".old")


def swap_arenas(cluster):
    """Exchanges the data of two LUNs, and leaves their labels valid."""
    paths = cluster.get_lun_paths()[:2]
    contents = [path.read_bytes() for path in paths]
    for path, own, other in zip(paths, contents, reversed(contents)):
        path.write_bytes(own[:RESERVED_AREA_SIZE] + other[RESERVED_AREA_SIZE:])


@pytest.mark.parametrize("damage_luns", [roll_back_luns, swap_arenas])
def test_foreign_blocks_are_read_as_errors(start_cluster, damage_luns):
    cluster = start_cluster(has_trash=False, **CLUSTER_FLAGS)
    load = FarmLoad(cluster)
    # The two versions exceed the array, so valid extents of the first lie where the second is.
    write_files(cluster.get_mount_path(1), version=1)
    copy_luns(cluster, ".old")
    write_files(cluster.get_mount_path(1), version=2)
    cluster.kill("block-0", "block-1")
    damage_luns(cluster)
    for name in ["block-0", "block-1"]:
        cluster.start_process(name)
        wait_until(lambda: cluster.get_server(name)["state"] != "unreachable", f"{name} started")
    # A LUN that lacks its latest extents stays closed otherwise.
    cluster.run_command("lun", "move", *range(len(cluster.get_lun_paths())), "--accept-data-loss")
    cluster.start()

    assert count_unreadable_files(cluster.get_mount_path(0), version=2) > 0
    load.stop(allow_errors_everywhere=True)
    cluster.restart_mounts([0, 1, 2])
    assert_safe_report(load.verify_frames(check=False))
    write_files(cluster.get_mount_path(1), version=3)
    assert count_unreadable_files(cluster.get_mount_path(0), version=3) == 0


def use_lun_of_another_server(cluster, _):
    shutil.copyfile(cluster.get_lun_paths()[1], cluster.get_lun_paths()[0])


def use_lun_of_another_volume(cluster, create_cluster):
    other_cluster = create_cluster("other")
    other_cluster.start(mounts=1, **CLUSTER_FLAGS)
    other_cluster.stop()
    shutil.copyfile(other_cluster.get_lun_paths()[0], cluster.get_lun_paths()[0])


def use_zeroed_lun(cluster, _):
    path = cluster.get_lun_paths()[0]
    path.write_bytes(bytes(path.stat().st_size))


@pytest.mark.parametrize("replace_lun",
                         [use_lun_of_another_server, use_lun_of_another_volume, use_zeroed_lun])
def test_wrong_lun_is_refused_and_unchanged(start_cluster, create_cluster, replace_lun):
    cluster = start_cluster(**CLUSTER_FLAGS)
    load = FarmLoad(cluster)
    write_files(cluster.get_mount_path(1), version=1)
    cluster.kill("block-0")
    lun_path = cluster.get_lun_paths()[0]
    right_contents = lun_path.read_bytes()
    replace_lun(cluster, create_cluster)
    wrong_contents = lun_path.read_bytes()

    assert cluster.start_process("block-0").wait(TIMEOUT_SECONDS) == 1
    assert str(lun_path) in cluster.read_log("block-0").splitlines()[-1]
    assert lun_path.read_bytes() == wrong_contents

    lun_path.write_bytes(right_contents)
    cluster.start()
    assert count_unreadable_files(cluster.get_mount_path(0), version=1) == 0
    load.wait_for_frames()
    load.stop()
    load.verify_frames()
