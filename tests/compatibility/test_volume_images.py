"""The current version opens the LUNs, replicas and backups that each earlier one has written.

Never replace the image of a released version. docs/formats.md says how to add one.
"""

import fcntl
import os
import socket
import struct
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import harness
from backup_cluster import BackupCluster
from replay_image import write_replay_image
from system_calls import call_libc, open_descriptor
from volume_image import (BACKUP_NAME, DIRECTORY_NAMES, TRASHED_NAMES, describe_history,
                          describe_volume, generate_old_data, unpack_image, write_image)

IMAGE_PATHS = sorted(Path(__file__).with_name("images").glob("*.tar.xz"))
REPLAY_IMAGE_PATHS = sorted(Path(__file__).with_name("images").glob("replay/*.tar.xz"))
CLONE_NEWNET = 0x40000000
SIOCSIFFLAGS = 0x8914
IFF_UP = 1


@pytest.fixture(autouse=True)
def enter_network_namespace():
    """An image stores its servers' ports, which must be free."""
    with open_descriptor("/proc/thread-self/ns/net", os.O_RDONLY) as original_namespace:
        call_libc("unshare", CLONE_NEWNET)
        try:
            with socket.socket() as control_socket:
                fcntl.ioctl(control_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
            yield
        finally:
            call_libc("setns", original_namespace, CLONE_NEWNET)


def check_image(image_path, cluster):
    manifest = unpack_image(image_path, cluster)
    cluster.start(mounts=2)
    check_volume(cluster, manifest["volume"], DIRECTORY_NAMES)
    check_history(cluster, manifest.get("volume_history"), DIRECTORY_NAMES)
    cluster.destroy_store()
    cluster.restore_backup(cluster.directory / BACKUP_NAME)
    cluster.adopt_and_start()
    # The LUNs keep the retirement that followed the backup.
    expected = manifest["backup"] | {"retired_names": manifest["volume"]["retired_names"]}
    check_volume(cluster, expected, DIRECTORY_NAMES[:1])
    check_history(cluster, manifest.get("backup_history"), DIRECTORY_NAMES[:1])


def check_volume(cluster, expected, directory_names):
    assert describe_volume(cluster) == expected
    assert len(expected["findings"]) == 1
    for directory_name in directory_names:
        with open(cluster.get_mount_path(0) / directory_name / "locked", "r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"new data")
        assert (cluster.get_mount_path(1) / directory_name / "locked").read_bytes() == b"new data"
    (cluster.get_mount_path(0) / "damaged").unlink()
    # Only later images have a trash.
    cluster.run_command("trash", "purge", "/damaged", check=False)
    assert cluster.run_pass() == []
    cluster.assert_clean_fsck()


def check_history(cluster: BackupCluster, expected: Any, directory_names: tuple[str, ...]) -> None:
    """`expected` is None for a version without snapshots, whose volume must keep no deletion."""
    empty_history: dict[str, Any] = {"snapshots": {}, "schedules": [], "trash": []}
    assert describe_history(cluster) == (expected or empty_history)
    if expected is None:
        return
    for directory_name in directory_names:
        history = cluster.get_mount_path(1) / directory_name / "history"
        cluster.run_command("trash", "restore", history, "--replace")
        for name in TRASHED_NAMES:
            assert (history / name).read_bytes() == generate_old_data(name)
    cluster.assert_clean_fsck()


@pytest.mark.parametrize("image_path", IMAGE_PATHS, ids=lambda path: path.name)
def test_stored_image_opens(image_path, create_cluster):
    check_image(image_path, create_cluster(cluster_type=BackupCluster))


def start_block_servers(cluster: BackupCluster) -> None:
    for name in cluster.get_names("block"):
        start_count = cluster.read_log(name).count(f"{name} started")
        cluster.start_process(name)
        harness.wait_until(lambda: cluster.read_log(name).count(f"{name} started") > start_count,
                           f"{name} started")


def test_restore_refuses_lun_copy_without_served_index(create_cluster: Callable[..., Any]) -> None:
    cluster = create_cluster(cluster_type=BackupCluster)
    unpack_image(Path(__file__).with_name("images") / "0.2.0.tar.xz", cluster)
    for lun_path in cluster.get_lun_paths():
        subprocess.run(["cp", "--sparse=always", lun_path, f"{lun_path}.copy"], check=True)
    cluster.start(mounts=1)
    path = cluster.get_mount_path(0) / "after-copy"
    path.write_bytes(os.urandom(500_000))
    lun_id = cluster.run_json_command("info", path)["extents"][0]["lun_id"]
    backup_path = cluster.create_backup("after-copy.backup")

    cluster.destroy_store()
    server_names = cluster.get_names("block")
    cluster.kill(*server_names)
    lun_path = cluster.get_lun_paths()[lun_id]
    os.replace(f"{lun_path}.copy", lun_path)
    start_block_servers(cluster)
    cluster.restore_backup(backup_path)
    cluster.run_command("backup", "adopt", "--all")
    # The index from before the adoption must be durable.
    cluster.kill(*server_names)
    start_block_servers(cluster)
    cluster.start_store()
    harness.wait_until(
        lambda: any("outdated copy" in cluster.read_log(name) for name in server_names)
        or lun_id in cluster.get_open_lun_ids(), "the LUN was verified")
    assert lun_id not in cluster.get_open_lun_ids()


@pytest.mark.long
def test_new_image_opens(scratch_directory, create_cluster):
    image_path = Path(os.environ.get("ARENAFS_NEW_IMAGE", scratch_directory / "image")).resolve()
    source = create_cluster("source", BackupCluster)
    source.start(mounts=3, size="128M", arena_size="2M")
    write_image(source, image_path)
    check_image(image_path, create_cluster(cluster_type=BackupCluster))


def check_replay_image(image_path: Path, cluster: BackupCluster) -> None:
    manifest = unpack_image(image_path, cluster)
    assert not (cluster.directory / "metadata-0/snapshot").exists()
    cluster.start(mounts=2)
    assert describe_volume(cluster) == manifest["volume"]
    assert cluster.run_pass() == []
    cluster.assert_clean_fsck()


@pytest.mark.parametrize("image_path", REPLAY_IMAGE_PATHS, ids=lambda path: path.name)
def test_stored_log_replays(image_path: Path, create_cluster: Callable[..., Any]) -> None:
    check_replay_image(image_path, create_cluster(cluster_type=BackupCluster))


@pytest.mark.long
def test_new_log_replays(scratch_directory: Path, create_cluster: Callable[..., Any]) -> None:
    image_path = Path(os.environ.get("ARENAFS_NEW_REPLAY_IMAGE", scratch_directory / "image"))
    programs = os.environ.get("ARENAFS_OLD_PROGRAMS", str(harness.ARENAFS)).split(":")
    write_replay_image(create_cluster("source", BackupCluster), list(map(Path, programs)),
                       int(os.environ.get("ARENAFS_SEED", 1)), image_path.resolve())
    check_replay_image(image_path.resolve(), create_cluster(cluster_type=BackupCluster))
