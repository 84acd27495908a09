"""PATH/.snapshots through real mounts."""

import errno
import fcntl
import mmap
import os
import subprocess
from contextlib import contextmanager

import pytest
from harness import expect_failure, wait_until
from shot_trees import ARTIST_ID, MIB, change_show, copy_tree, create_show


@contextmanager
def expect_errno(*numbers):
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno in numbers


@pytest.fixture
def shows(cluster):
    """The path of one tree on each mount."""
    create_show(cluster.get_mount_path(0) / "show")
    return [path / "show" for path in cluster.get_mount_paths()]


def test_snapshot_keeps_tree_on_every_mount(cluster, shows):
    expected = copy_tree(shows[0])
    # Both kernels now cache the absent name.
    assert not any((show / ".snapshots").exists() for show in shows)
    cluster.run_command("snapshot", "create", shows[0], "monday")
    assert copy_tree(shows[1] / ".snapshots/monday") == expected
    assert not (shows[1] / ".snapshots/tuesday").exists()
    change_show(shows[0])
    cluster.run_command("snapshot", "create", "/show", "tuesday")
    for show in shows:
        assert os.listdir(show / ".snapshots") == ["monday", "tuesday"]
        assert ".snapshots" not in os.listdir(show)
        assert copy_tree(show / ".snapshots/monday") == expected
        assert copy_tree(show / ".snapshots/tuesday") == copy_tree(show)

    render = shows[1] / ".snapshots/monday/shot1/render"
    assert subprocess.check_output(["/bin/pwd", "-P"], cwd=render, text=True) == f"{render}\n"
    assert (render / "../../../..").samefile(shows[1])
    assert (render / "1.exr").samefile(render / "../latest.exr")
    assert not (shows[1] / ".snapshots/tuesday/shot2/scene").samefile(shows[1] / "shot2/scene")
    with open(render / "1.exr", "rb") as frame:
        assert mmap.mmap(frame.fileno(), 0, prot=mmap.PROT_READ)[:] == frame.read()
        fcntl.flock(frame, fcntl.LOCK_SH)
        fcntl.lockf(frame, fcntl.LOCK_SH)
    assert os.statvfs(render).f_blocks == os.statvfs(shows[1]).f_blocks


def test_copy_over_the_original_shares_its_blocks(cluster, shows):
    scene = shows[0] / "shot2/scene"
    expected = scene.read_bytes()
    cluster.run_command("snapshot", "create", "/show", "a")
    free_bytes = cluster.get_status()["free_bytes"]
    with open(shows[0] / ".snapshots/a/shot2/scene", "rb") as source, open(scene, "wb") as target:
        assert cluster.get_status()["snapshot_bytes"] >= MIB
        assert os.copy_file_range(source.fileno(), target.fileno(), MIB) == MIB
    assert (shows[1] / "shot2/scene").read_bytes() == expected
    status = cluster.get_status()
    assert (status["free_bytes"], status["snapshot_bytes"]) == (free_bytes, 0)


def test_snapshot_refuses_every_change(cluster, shows):
    cluster.run_command("snapshot", "create", "/show", "a")
    expected = copy_tree(shows[0])
    top = shows[0] / ".snapshots/a"
    scene = top / "shot2/scene"
    for change in (lambda: open(scene, "r+b"), lambda: os.open(scene, os.O_RDONLY | os.O_TRUNC),
                   lambda: os.truncate(scene, 0), lambda: scene.chmod(0o777), scene.unlink,
                   lambda: os.utime(scene), lambda: os.setxattr(scene, "user.a", b""),
                   lambda: scene.rename(shows[0] / "moved"), (top / "new").touch,
                   lambda: os.link(scene, shows[0] / "linked"), (top / "new").mkdir,
                   lambda: (shows[0] / "shot1").rename(top / "new"), top.rmdir,
                   top.parent.rmdir,
                   (top.parent / "b").mkdir, lambda: top.parent.rename(shows[0] / "moved")):
        with expect_errno(errno.EROFS):
            change()
    # Linux 5.14 has no O_TMPFILE for FUSE.
    with expect_errno(errno.EROFS, errno.EOPNOTSUPP):
        os.open(top, os.O_TMPFILE | os.O_WRONLY)
    with open(scene, "rb") as file, expect_errno(errno.EROFS):
        fcntl.flock(file, fcntl.LOCK_EX)
    assert copy_tree(top) == copy_tree(shows[1]) == expected


def test_snapshot_keeps_its_permissions(cluster, shows):
    def can_read(path, user_id):
        # The scratch directory above the mount point is private.
        return subprocess.run(["setpriv", f"--reuid={user_id}", f"--regid={user_id}",
                               "--clear-groups", "cat" if "scene" in path else "ls", path],
                              cwd=shows[1], capture_output=True).returncode == 0

    cluster.run_command("snapshot", "create", "/show", "a")
    (shows[0] / "shot2/scene").chmod(0o644)
    (shows[0] / "shot3").chmod(0o777)
    assert can_read("shot2/scene", 99) and can_read("shot3/empty", 99)
    assert can_read(".snapshots/a/shot2/scene", ARTIST_ID)
    assert not can_read(".snapshots/a/shot2/scene", 99)
    assert can_read(".snapshots/a/shot3/empty", 4321)
    assert not can_read(".snapshots/a/shot3/empty", 99)
    assert can_read(".snapshots", 99)
    shows[0].chmod(0o711)
    assert not can_read(".snapshots", 99)


def test_deletion_ends_open_handles_and_frees_space(cluster, shows):
    cluster.run_command("snapshot", "create", "/show", "a")
    change_show(shows[0])
    wait_until(lambda: cluster.get_status()["snapshot_bytes"] > 3 * MIB, "the files were reclaimed")
    usage = cluster.run_json_command("du", "/show")[0]
    assert usage["snapshot_count"] == 1 and usage["snapshot_bytes"] > 3 * MIB
    free_bytes = cluster.get_status()["free_bytes"]
    path = shows[1] / ".snapshots/a/shot1/latest.exr"
    assert cluster.run_json_command("info", path)["size"] == 3 * MIB
    with open(path, "rb", buffering=0) as frame:
        assert len(frame.read(100)) == 100
        cluster.run_command("snapshot", "delete", "/show", "a")
        for offset in (0, 2 * MIB):
            with expect_errno(errno.ESTALE):
                os.pread(frame.fileno(), 100, offset)
    assert not path.exists() and not (shows[1] / ".snapshots").exists()
    wait_until(lambda: cluster.get_status()["free_bytes"] > free_bytes + 3 * MIB, "space is free")

    cluster.run_command("snapshot", "create", "/show", "a")
    assert copy_tree(shows[1] / ".snapshots/a") == copy_tree(shows[1])


def test_commands_name_the_cause_of_a_failure(cluster, shows):
    def expect_error(*arguments, message):
        expect_failure("snapshot", *arguments, "--config", cluster.config_path, message=message)

    cluster.run_command("snapshot", "create", "/show/shot3/empty", "a")
    expect_error("create", "/show/shot3/empty", "a", message='already has a snapshot named "a"')
    expect_error("create", "/show", "a/b", message='the snapshot name "a/b" is invalid')
    expect_error("create", "/show/shot2/scene", "a", message="Not a directory")
    expect_error("delete", "/show", "a", message='"/show" has no snapshot named "a"')
    expect_error("schedule", "/show", "--every", "1d", "--keep", 0, message="has no schedule")
    expect_error("create", "/show/shot3/empty/.snapshots/a", "b", message="is in a snapshot")
    expect_error("clone", "/show/shot3/empty", "a", "/show/shot3/empty/.snapshots/b",
                 message="is in a snapshot")
    (shows[0] / ".snapshots").touch()
    expect_error("create", "/show", "a", message="has an entry named .snapshots")
    with expect_errno(errno.ENOTEMPTY):
        (shows[0] / "shot3/empty").rmdir()
    assert [(snapshot["path"], snapshot["name"])
            for snapshot in cluster.run_json_command("snapshot", "list")["snapshots"]] == [
                ("/show/shot3/empty", "a")]
