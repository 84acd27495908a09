"""Diffs, restores, clones and schedules."""

import os
import shutil
import subprocess
from typing import Any

from harness import ARENAFS, expect_failure, wait_until
from shot_trees import MIB, change_show, copy_tree, create_show


def prepare_snapshots(cluster):
    """Returns the changed show, which has the snapshots "old" and "new"."""
    show = cluster.get_mount_path(0) / "show"
    create_show(show)
    cluster.run_command("snapshot", "create", show, "old")
    change_show(show)
    cluster.run_command("snapshot", "create", show, "new")
    return show


def test_diff_lists_changes_for_people_and_for_rsync(cluster, scratch_directory):
    show = prepare_snapshots(cluster)
    old, new = (copy_tree(show / ".snapshots" / name) for name in ("old", "new"))
    changes = cluster.run_json_command("snapshot", "diff", show, "old", "new")
    assert {change["path"]: change["change"] for change in changes} == {
        path: "added" if path not in old else "modified" if path in new else "removed"
        for path in old | new if old.get(path) != new.get(path)}
    assert 'added     "shot4/empty/"' in cluster.run_command(
        "snapshot", "diff", show, "old", "new").stdout.splitlines()

    mirror = scratch_directory / "mirror"
    paths = cluster.run_command("snapshot", "diff", show, "old", "new", "--files-from").stdout
    subprocess.run(["rsync", "-aAX", "--from0", "--files-from=-", show / ".snapshots/new", mirror],
                   input=paths, text=True, check=True)
    assert copy_tree(mirror).keys() == new.keys()
    assert (mirror / "shot2/scene").read_bytes() == (show / "shot2/scene").read_bytes()


def test_restore_copies_no_data_and_can_be_undone(cluster):
    show = prepare_snapshots(cluster)
    other_show = cluster.get_mount_path(1) / "show"
    old, new = copy_tree(show / ".snapshots/old"), copy_tree(other_show)
    free_bytes = cluster.get_status()["free_bytes"]
    report = cluster.run_json_command("snapshot", "restore", show, "old")
    assert copy_tree(other_show) == old
    assert cluster.get_status()["free_bytes"] == free_bytes
    cluster.run_command("snapshot", "restore", show, report["undo_snapshot"])
    assert copy_tree(other_show) == new
    cluster.assert_clean_fsck()


def test_restore_of_one_shot_keeps_the_others(cluster):
    show = prepare_snapshots(cluster)
    other_shot = copy_tree(show / "shot2")
    cluster.run_command("snapshot", "restore", show, "old", "--only", "shot1/render/2.exr")
    assert os.listdir(show / "shot1/render") == ["2.exr"]
    cluster.run_command("snapshot", "restore", show, "old", "--only", "./shot1/")
    assert copy_tree(show / "shot1") == copy_tree(show / ".snapshots/old/shot1")
    assert copy_tree(show / "shot2") == other_shot
    for subpath, message in (("shot4", 'the snapshot has no "shot4"'), ("a/../..", "inside it"),
                             ("typo", 'the snapshot has no "typo"'),
                             ("shot1/link/file", 'the snapshot has no "shot1/link/file"')):
        expect_failure("snapshot", "restore", show, "old", "--only", subpath, "--config",
                       cluster.config_path, message=message)
    assert len(os.listdir(show / ".snapshots")) == 4


def test_clone_is_writable_and_obeys_quotas(cluster):
    show = prepare_snapshots(cluster)
    expected = copy_tree(show / ".snapshots/old")
    free_bytes = cluster.get_status()["free_bytes"]
    cluster.run_command("snapshot", "clone", show, "old", "/clone")
    cluster.run_command("snapshot", "clone", show, "old", show / "shot1", "--only", "shot1")
    assert cluster.get_status()["free_bytes"] == free_bytes
    assert copy_tree(show.parent / "clone") == expected
    assert copy_tree(show / "shot1") == copy_tree(show / ".snapshots/old/shot1")
    change_show(show.parent / "clone")
    assert copy_tree(show / ".snapshots/old") == expected

    cluster.run_command("quota", "set", "/clone", "--bytes", "2MB")
    for target, message in (("/clone", "exists"), ("/clone/second", "quota")):
        expect_failure("snapshot", "clone", show, "old", target, "--config", cluster.config_path,
                       message=message)
    assert not (show.parent / "clone/second").exists()


def test_restore_needs_no_quota_for_a_second_version(cluster: Any) -> None:
    show = cluster.get_mount_path(0) / "show"
    show.mkdir()
    for name, size in (("grows", 6 * MIB), ("shrinks", 2 * MIB)):
        (show / name).write_bytes(b"o" * size)
    old = copy_tree(show)
    cluster.run_command("snapshot", "create", show, "old")
    for name, size in (("grows", 2 * MIB), ("shrinks", 6 * MIB)):
        (show / name).write_bytes(b"n" * size)
    cluster.run_command("quota", "set", show, "--bytes", "8M")
    expect_failure("snapshot", "restore", show, "old", "--only", "grows", "--config",
                   cluster.config_path, message="quota")
    assert (show / "grows").read_bytes() == b"n" * 2 * MIB
    cluster.run_command("snapshot", "restore", show, "old")
    assert copy_tree(show) == old


def test_restore_of_many_files_continues_after_a_failed_path(cluster):
    show = cluster.get_mount_path(0) / "show"
    for index in range(300):
        (show / str(index % 7)).mkdir(parents=True, exist_ok=True)
        (show / str(index % 7) / str(index)).write_text(str(index))
    expected = copy_tree(show)
    cluster.run_command("snapshot", "create", show, "old")
    for index in range(7):
        shutil.rmtree(show / str(index))
    (show / "new").mkdir()
    cluster.run_command("snapshot", "create", show / "new", "nested")
    expect_failure("snapshot", "restore", show, "old", "--config", cluster.config_path,
                   message="has snapshots (1 failed in all)")
    assert copy_tree(show).keys() == expected.keys() | {"new"}
    cluster.run_command("snapshot", "delete", show / "new", "nested")
    cluster.run_command("snapshot", "restore", show, "old")
    assert copy_tree(show) == expected


def test_schedule_continues_under_a_new_leader(cluster):
    def list_names():
        report = cluster.run_json_command("snapshot", "list", "/")
        assert len(report["snapshots"]) <= 2
        return {snapshot["name"] for snapshot in report["snapshots"]}

    report = cluster.run_json_command("snapshot", "schedule", "/", "--every", "1s", "--keep", 2)
    assert report["schedules"] == [{"path": "/", "period_seconds": 1, "keep_count": 2}]
    wait_until(lambda: len(list_names()) == 2, "two snapshots exist")
    cluster.kill(cluster.get_leader())
    cluster.get_leader()
    earlier_names = list_names()
    wait_until(lambda: not list_names() & earlier_names, "both snapshots were replaced")
    report = cluster.run_json_command("snapshot", "schedule", "/", "--every", "1s", "--keep", 0)
    assert not report["schedules"] and len(report["snapshots"]) == 2


def test_clone_keeps_the_holes_between_short_slices(cluster: Any) -> None:
    show = cluster.get_mount_path(0) / "show"
    show.mkdir()
    with open(show / "index", "wb", buffering=0) as file:
        for index in range(3000):
            os.pwrite(file.fileno(), b"x", index * 100)
        file.truncate(MIB)
    cluster.run_command("snapshot", "create", show, "old")
    cluster.run_command("snapshot", "clone", show, "old", "/clone")
    copy = cluster.get_mount_path(1) / "clone/index"
    assert copy.read_bytes() == (show / "index").read_bytes()
    assert copy.stat().st_blocks == (show / "index").stat().st_blocks


def test_interrupted_restore_leaves_the_cluster(cluster: Any) -> None:
    shot = cluster.get_mount_path(0) / "show/shot"
    shot.mkdir(parents=True)
    for index in range(3000):
        (shot / str(index)).touch()
    cluster.run_command("snapshot", "create", "/show", "old")
    shot.rename(shot.parent.with_name("moved"))
    process = cluster.start_child(ARENAFS, "snapshot", "restore", "/show", "old", "--config",
                                  cluster.config_path)
    while not shot.exists() and process.poll() is None:
        pass
    process.terminate()
    assert process.wait() >= 0
    assert not [name for name in os.listdir(shot) if name.startswith(".arenafs-restore-")]
    assert not [member for member in cluster.get_status()["members"]
                if member["name"].startswith("restore-")]


def test_directory_is_private_before_its_files_return(cluster: Any) -> None:
    private = cluster.get_mount_path(0) / "show/private"
    private.mkdir(0o700, parents=True)
    for index in range(500):
        (private / str(index)).touch()
    cluster.run_command("snapshot", "create", "/show", "old")
    for path in private.iterdir():
        path.unlink()
    private.chmod(0o755)
    process = cluster.start_child(ARENAFS, "snapshot", "restore", "/show", "old", "--config",
                                  cluster.config_path)
    while not os.listdir(private) and process.poll() is None:
        pass
    assert private.stat().st_mode & 0o777 == 0o700
    assert process.wait() == 0
