"""Snapshots under crashes, restores of the store, repair and damage."""

import errno
import os
import shutil
from pathlib import Path

import pytest
from harness import wait_until
from shot_trees import MIB, change_show, copy_tree, create_show
from stored_files import StoredFiles


def prepare_snapshot(cluster):
    """Returns the copy of /show/.snapshots/a, whose data mostly lacks other references."""
    show = cluster.get_mount_path(0) / "show"
    create_show(show)
    expected = copy_tree(show)
    cluster.run_command("snapshot", "create", show, "a")
    change_show(show)
    wait_until(lambda: cluster.get_status()["snapshot_bytes"] > 3 * MIB, "the files were reclaimed")
    return expected


def copy_snapshot(cluster):
    return copy_tree(cluster.get_mount_path(1) / "show/.snapshots/a")


def fill_array(cluster):
    with pytest.raises(OSError) as error, open(cluster.get_mount_path(0) / "filler", "wb") as file:
        while True:
            file.write(b"x" * MIB)
    assert error.value.errno == errno.ENOSPC


def test_repair_and_reuse_keep_blocks_of_snapshot(cluster):
    expected = prepare_snapshot(cluster)
    # The repair skips arenas that have a grant.
    cluster.stop()
    cluster.start()
    assert cluster.run_pass() == []
    assert cluster.get_scrub_status()["reclaimed_bytes"] < MIB
    fill_array(cluster)
    assert copy_snapshot(cluster) == expected
    cluster.assert_clean_fsck()


def test_write_to_full_array_waits_for_deleted_snapshot(cluster):
    fill_array(cluster)
    cluster.run_command("snapshot", "create", "/", "a")
    (cluster.get_mount_path(0) / "filler").unlink()
    fill_array(cluster)
    cluster.run_command("snapshot", "delete", "/", "a")
    (cluster.get_mount_path(1) / "frame").write_bytes(b"x" * 8 * MIB)


def test_snapshot_survives_crash_of_everything(cluster):
    expected = prepare_snapshot(cluster)
    cluster.kill(*filter(cluster.is_running, cluster.get_names()))
    cluster.start()
    assert copy_snapshot(cluster) == expected


def test_snapshot_survives_restore_and_catch_up(cluster):
    expected = prepare_snapshot(cluster)
    path = cluster.create_backup()
    cluster.destroy_store()
    cluster.restore_backup(path, name="metadata-1")
    cluster.adopt_and_start()
    assert copy_snapshot(cluster) == expected

    # The other replicas have only what they have received as a checkpoint.
    cluster.run_command("wait-healthy")
    cluster.kill("metadata-1")
    shutil.rmtree(cluster.directory / "metadata-1")
    cluster.get_leader()
    assert copy_snapshot(cluster) == expected
    cluster.assert_clean_fsck()


def test_scrubber_names_damaged_file_in_snapshot(cluster):
    files = StoredFiles(cluster, {"/shot/frame": MIB})
    cluster.run_command("snapshot", "create", "/shot", "a")
    files.get_local_path("/shot/frame").unlink()
    wait_until(lambda: cluster.get_status()["snapshot_bytes"] >= MIB, "the file was reclaimed")
    extent = files.extents[0]
    files.flip_bit(extent.lun_index, extent.lun_offset)
    assert [(finding["path"], finding["offset"]) for finding in cluster.run_pass()] == [
        ("/shot/.snapshots/a/frame", 0)]
    cluster.run_command("snapshot", "delete", "/shot", "a")
    assert cluster.get_findings() == []


def test_backup_with_snapshot_restores_deleted_files_whole(cluster, scratch_directory):
    show = cluster.get_mount_path(0) / "show"
    create_show(show)
    expected = copy_tree(show)
    for _ in range(2):
        path = Path(cluster.run_json_command("backup", "create", scratch_directory, "--snapshot",
                                             "--keep", 1)["path"])
    assert os.listdir(show.parent / ".snapshots") == [path.name]
    shutil.rmtree(show)
    fill_array(cluster)
    cluster.destroy_store()
    cluster.restore_backup(path)
    cluster.adopt_and_start()
    assert copy_tree(cluster.get_mount_path(1) / "show") == expected
    assert cluster.run_pass() == []
