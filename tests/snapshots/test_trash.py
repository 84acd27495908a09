"""The trash, through its commands and two mounts."""

import os
import shutil
import subprocess
from typing import Any

import pytest
from file_agent import generate_data
from harness import expect_failure, wait_until
from shot_trees import ARTIST_ID, MIB, copy_tree, create_show
from stored_files import StoredFiles


@pytest.fixture
def cluster(default_cluster):
    return default_cluster


def list_entries(cluster, path="/"):
    return cluster.run_json_command("trash", "list", path)["entries"]


def copy_without_directory_times(top):
    return {path: fields[:4] + fields[5:] if (top / path).is_dir() else fields
            for path, fields in copy_tree(top).items()}


def remove_show(cluster):
    """Returns the copy of /show, which is now only in the trash."""
    show = cluster.get_mount_path(0) / "show"
    create_show(show)
    expected = copy_without_directory_times(show)
    shutil.rmtree(show)
    wait_until(lambda: cluster.get_status()["trash_bytes"] > 4 * MIB, "the files were reclaimed")
    return expected


def assert_restored(cluster, expected):
    result = cluster.run_json_command("trash", "restore", "/show")
    assert result == {"restored_count": len(expected), "skipped": []}
    assert copy_without_directory_times(cluster.get_mount_path(1) / "show") == expected
    assert list_entries(cluster) == []
    cluster.assert_clean_fsck()


def test_removed_tree_survives_crash_and_repair(cluster):
    expected = remove_show(cluster)
    cluster.kill(*filter(cluster.is_running, cluster.get_names()))
    cluster.start()
    assert cluster.run_pass() == []
    assert_restored(cluster, expected)


def test_removed_tree_survives_restore_of_the_store(cluster):
    expected = remove_show(cluster)
    path = cluster.create_backup()
    cluster.destroy_store()
    cluster.restore_backup(path, name="metadata-1")
    cluster.adopt_and_start()
    assert_restored(cluster, expected)


def test_damage_in_the_trash_is_reported_while_a_snapshot_shows_it(cluster):
    files = StoredFiles(cluster, {"/shot/frame": MIB})
    cluster.run_command("snapshot", "create", "/shot", "a")
    files.get_local_path("/shot/frame").unlink()
    inode_count = 2
    wait_until(lambda: os.statvfs(cluster.get_mount_path(1)).f_files
               - os.statvfs(cluster.get_mount_path(1)).f_ffree == inode_count,
               "the file was reclaimed")
    files.flip_bit(files.extents[0].lun_index, files.extents[0].lun_offset)
    assert [finding["path"] for finding in cluster.run_pass()] == ["/shot/.snapshots/a/frame"]
    cluster.run_command("snapshot", "delete", "/shot", "a")
    entry, = cluster.run_json_command("trash", "list", "/shot")["entries"]
    assert [finding["path"] for finding in cluster.get_findings()] == [
        f"(trash entry {entry['id']}) /shot/frame"]
    cluster.run_command("trash", "restore", "/shot/frame")
    assert [finding["path"] for finding in cluster.get_findings()] == ["/shot/frame"]


def test_one_file_returns_with_its_directories(cluster):
    remove_show(cluster)
    path = cluster.get_mount_path(0) / "show/shot1/render/1.exr"
    assert cluster.run_json_command("trash", "restore", path)["restored_count"] == 4
    assert path.read_bytes() == generate_data("shot1/render/1.exr", 3 * MIB)
    assert os.listdir(path.parent) == ["1.exr"]
    cluster.run_command("trash", "restore", path.parent)
    assert sorted(os.listdir(path.parent)) == ["1.exr", "2.exr"]


@pytest.mark.parametrize("script, cause", [
    ("rm scene && echo new >scene", "removed"),
    ("echo new >staged && mv staged scene", "replaced"),
    ("echo new >scene", "truncated"),
])
def test_overwritten_file_returns_and_names_the_user(cluster, script, cause):
    directory = cluster.get_mount_path(0) / "shot"
    directory.mkdir()
    (directory / "scene").write_text("old\n")
    for path in (directory, directory / "scene"):
        os.chown(path, ARTIST_ID, ARTIST_ID)
    subprocess.run(script, shell=True, cwd=directory, user=ARTIST_ID, check=True)
    other_path = cluster.get_mount_path(1) / "shot/scene"
    assert other_path.read_text() == "new\n"
    assert [(entry["path"], entry["cause"], entry["uid"], entry["member"], entry["size"])
            for entry in list_entries(cluster)] == [("/shot/scene", cause, ARTIST_ID, "mount-0", 4)]

    assert cluster.run_json_command("trash", "restore", directory) == {
        "restored_count": 0, "skipped": [{"path": "/shot/scene"}]}
    for expected in ("old\n", "new\n"):
        cluster.run_command("trash", "restore", other_path)
        assert other_path.read_text() == (directory / "scene").read_text() == expected


def test_repeated_restore_keeps_what_it_has_replaced(cluster: Any) -> None:
    show = cluster.get_mount_path(0) / "show"
    show.mkdir()
    old = {"a": b"old", "b": b"old" * MIB, "c": b"old"}
    for name, data in old.items():
        (show / name).write_bytes(data)
        (show / name).write_bytes(b"new")
    cluster.run_command("quota", "set", show, "--bytes", "1M")
    expect_failure("trash", "restore", show, "--replace", "--config", cluster.config_path,
                   message="(1 failed, and 2 were restored)")
    cluster.run_command("quota", "set", show, "--bytes", "1G")
    cluster.run_command("trash", "restore", show, "--replace")
    assert {path.name: path.read_bytes() for path in show.iterdir()} == old
    (show / "d").touch()
    (show / "d").unlink()
    for _ in range(2):
        cluster.run_command("trash", "restore", show, "--undo")
        assert {path.name: path.read_bytes()
                for path in show.iterdir()} == dict.fromkeys(old, b"new")


@pytest.mark.parametrize("user_id, mode", [(ARTIST_ID, 0o700), (0, 0o755)])
def test_private_file_does_not_return_to_an_open_directory(cluster: Any, user_id: int,
                                                           mode: int) -> None:
    private = cluster.get_mount_path(0) / "private"
    private.mkdir(0o700)
    (private / "edit").mkdir()
    (private / "edit/ending").write_text("secret")
    shutil.rmtree(private)
    private.mkdir(mode)
    os.chown(private, user_id, 0)
    for path in (private, private / "edit/ending"):
        expect_failure("trash", "restore", path, "--config", cluster.config_path,
                       message="rename it, or give it uid=0 gid=0 mode=0700")
    assert os.listdir(private) == []
    private.rename(private.with_name("other"))
    cluster.run_command("trash", "restore", private)
    assert (private / "edit/ending").read_text() == "secret"
    assert private.stat().st_mode & 0o777 == 0o700


def test_overlong_path_is_restored(cluster: Any) -> None:
    show = cluster.get_mount_path(0) / "show"
    subprocess.run(["mkdir", "-p", "show" + f"/{'x' * 200}" * 21], cwd=show.parent, check=True)
    (show / "scene").write_text("old")
    expected = subprocess.check_output(["find", show, "-type", "d"])
    subprocess.run(["rm", "-r", show], check=True)
    assert cluster.run_json_command("trash", "restore", show)["restored_count"] == 23
    assert subprocess.check_output(["find", show, "-type", "d"]) == expected
    assert (show / "scene").read_text() == "old"


def test_data_of_deleted_copies_and_snapshots_becomes_free(cluster: Any) -> None:
    def wait_for_usage(trash_mib: int, snapshot_mib: int) -> None:
        def get_usage() -> list[int]:
            status = cluster.get_status()
            return [status[f"{name}_bytes"] // MIB for name in ("trash", "snapshot")]

        wait_until(lambda: get_usage() == [trash_mib, snapshot_mib],
                   f"trash_mib={trash_mib} snapshot_mib={snapshot_mib}")

    root = cluster.get_mount_path(0)
    (root / "plate").write_bytes(b"p" * 20 * MIB)
    cluster.run_command("snapshot", "create", "/", "a")
    (root / "frame").write_bytes(b"f" * 30 * MIB)
    with open(root / "frame", "rb") as source, open(root / "copy", "wb") as target:
        assert os.copy_file_range(source.fileno(), target.fileno(), 30 * MIB) == 30 * MIB
    for name in ("plate", "frame", "copy"):
        (root / name).unlink()
    wait_for_usage(trash_mib=30, snapshot_mib=20)
    cluster.run_command("snapshot", "delete", "/", "a")
    wait_for_usage(trash_mib=50, snapshot_mib=0)
    assert os.statvfs(root).f_bavail == os.statvfs(root).f_blocks
    with open(root / "large", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, 120 * MIB)
    cluster.run_command("trash", "restore", "/copy")
    wait_for_usage(trash_mib=20, snapshot_mib=0)


def test_du_counts_each_deleted_file_once(cluster: Any) -> None:
    show = cluster.get_mount_path(0) / "show"
    create_show(show)
    os.link(show / "shot2/scene", show / "scene")
    deleted_bytes = cluster.run_json_command("du", show / "shot1")[0]["used_bytes"]
    shutil.rmtree(show / "shot1/render")
    for name in ("shot1/latest.exr", "shot2/scene", "shot2/#notes"):
        (show / name).unlink()
    rows = cluster.run_json_command("du", "/show/", "--trash", "--depth", 1)
    assert {row["path"]: row["trash_bytes"] for row in rows} == {
        "/show/": deleted_bytes + 10, "/show/shot1": deleted_bytes, "/show/shot2": 10,
        "/show/shot3": 0}
    assert "IN_TRASH" in cluster.run_command("du", show, "--trash").stdout


def test_file_that_is_still_open_returns(cluster):
    path = cluster.get_mount_path(0) / "log"
    with open(path, "w") as log:
        print("before", file=log, flush=True)
        (cluster.get_mount_path(1) / "log").unlink()
        cluster.run_command("trash", "restore", path)
        print("after", file=log)
    assert (cluster.get_mount_path(1) / "log").read_text() == "before\nafter\n"


def test_trash_yields_to_writes_and_keeps_the_newest(cluster):
    root = cluster.get_mount_path(0)
    data = generate_data("frame", 8 * MIB)
    for index in range(48):
        (root / f"{index}.exr").write_bytes(data)
        (root / f"{index}.exr").unlink()
    paths = [entry["path"] for entry in list_entries(cluster)]
    assert "/0.exr" not in paths
    (root / "large").write_bytes(data * 15)
    assert (cluster.get_mount_path(1) / "large").read_bytes() == data * 15


def test_policy_sets_expiry_and_purge_frees_space(cluster):
    root = cluster.get_mount_path(0)
    for name, keep in (("scratch", "0s"), ("brief", "1s"), ("show", "7d")):
        (root / name).mkdir()
        cluster.run_command("trash", "set", root / name, "--keep", keep)
        (root / name / "file").write_bytes(b"x" * MIB)
        (root / name / "file").unlink()
    wait_until(lambda: [entry["path"] for entry in list_entries(cluster)] == ["/show/file"],
               "only /show/file remains")
    assert cluster.run_json_command("trash", "set", "/show", "--inherit")["policies"] == [
        {"path": "/", "keep_seconds": 24 * 3600}]
    assert cluster.run_json_command("trash", "purge", "/show") == {"purged_count": 1}
    wait_until(lambda: cluster.get_status()["trash_bytes"] == 0, "the space was freed")


@pytest.mark.parametrize("arguments, message", [
    (["restore", "/absent/file"], "no selected entry at or below /absent/file"),
    (["set", "/"], "--keep or --inherit is required"),
    (["set", "/absent", "--keep", "1h"], "/absent"),
    (["set", "/", "--keep", "soon"], "--keep"),
    (["list", ""], "PATH: the value is empty"),
])
def test_bad_argument_is_named(cluster, arguments, message):
    result = cluster.run_command("trash", *arguments, check=False)
    assert result.returncode != 0
    assert message in result.stderr.replace('"', "")
