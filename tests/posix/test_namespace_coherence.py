"""B changes names and attributes that A has cached or holds open."""

import errno
import os
import stat
import time
from contextlib import suppress
from pathlib import Path

import pytest

from harness import wait_until
from model_operations import describe_status
from system_calls import (KIB, MIB, RENAME_EXCHANGE, expect_errno, get_used_bytes,
                          open_descriptor, rename_with_flags, repeat_in_background,
                          run_in_parallel, run_program, wait_for_reclaim)

ROUND_COUNT = 20


def rename_into_place(path):
    path.with_name("temporary").touch()
    path.with_name("temporary").rename(path)


@pytest.mark.parametrize("create_entry", [
    Path.touch, Path.mkdir, rename_into_place, lambda path: path.symlink_to("."),
    lambda path: path.hardlink_to(path.with_name("other"))])
def test_absence_is_never_stale(mounts, create_entry):
    first, second = mounts
    (first / "other").touch()
    for name in map(str, range(ROUND_COUNT)):
        assert not os.path.lexists(first / name) and name not in os.listdir(first)
        create_entry(second / name)
        os.close(os.open(first / name, os.O_RDONLY))
        assert name in os.listdir(first)


@pytest.mark.parametrize("remove_entry", [
    Path.unlink, lambda path: path.rename(path.with_name("moved")),
    lambda path: path.parent.rename(f"{path.parent}.moved"),
    lambda path: (path.unlink(), path.parent.rmdir())])
def test_presence_is_never_stale(mounts, remove_entry):
    for index in range(ROUND_COUNT):
        first, second = (mount_path / str(index) / "file" for mount_path in mounts)
        second.parent.mkdir()
        second.touch()
        assert first.exists() and os.listdir(first.parent) == ["file"]
        remove_entry(second)
        with expect_errno(errno.ENOENT):
            first.stat()


def test_attributes_of_an_open_file_are_never_stale(paths):
    with open_descriptor(paths[0], os.O_CREAT) as descriptor:
        for change_inode in [
                lambda path: path.chmod(0o600), lambda path: os.truncate(path, 7),
                lambda path: os.utime(path, ns=(1, 2)), lambda path: path.write_text("frame"),
                lambda path: os.link(path, path.with_name("link")),
                lambda path: os.setxattr(path, "user.shot", b"1"),
                lambda path: path.with_name("link").unlink()]:
            old_status = os.fstat(descriptor)
            change_inode(paths[1])
            status = os.fstat(descriptor)
            assert status.st_ctime_ns > old_status.st_ctime_ns
            assert describe_status(status) == describe_status(paths[1].stat())


def test_relative_path_follows_a_directory_that_was_moved(mounts):
    first, second = mounts
    (first / "incoming/shot").mkdir(parents=True)
    with open_descriptor(first / "incoming/shot", os.O_DIRECTORY) as directory:
        (second / "incoming/shot").rename(second / "shot")
        os.mkdir("frames", dir_fd=directory)
        assert os.listdir(second / "shot") == ["frames"]
        (second / "shot/frames").rmdir()
        (second / "shot").rmdir()
        wait_for_reclaim(second)
        assert os.listdir(directory) == [] and os.fstat(directory).st_nlink == 0
        with expect_errno(errno.ENOENT):
            os.mkdir("frames", dir_fd=directory)


def test_removed_working_directory_is_empty(mounts):
    first, second = mounts
    (first / "shot").mkdir(0o700)
    (first / "frame").touch()
    with open_descriptor(first / "shot", os.O_PATH) as directory:
        (second / "shot").rmdir()
        wait_for_reclaim(second)
        status = os.fstat(directory)
        assert (status.st_mode, status.st_nlink) == (stat.S_IFDIR | 0o700, 0)
        assert os.stat("../frame", dir_fd=directory).st_ino == (second / "frame").stat().st_ino
        for call in [lambda: os.mkdir("new", dir_fd=directory),
                     lambda: os.open("new", os.O_CREAT, dir_fd=directory),
                     lambda: os.link(first / "frame", "new", dst_dir_fd=directory),
                     lambda: os.rename(first / "frame", "new", dst_dir_fd=directory)]:
            with expect_errno(errno.ENOENT):
                call()


def test_create_succeeds_while_another_mount_creates_symbolic_links(paths):
    def create_and_remove_link(_):
        with suppress(FileExistsError):
            paths[1].symlink_to("target")
        paths[1].unlink()

    with repeat_in_background(create_and_remove_link):
        for _ in range(1000):
            os.close(os.open(paths[0], os.O_WRONLY | os.O_CREAT))


def test_rename_succeeds_while_another_mount_exchanges_its_target(mounts):
    first, second = mounts
    for name in "xy":
        (first / name).mkdir()
    with repeat_in_background(
            lambda _: rename_with_flags(second / "x", second / "y", RENAME_EXCHANGE)):
        for _ in range(100):
            (first / "new").mkdir()
            (first / "new").rename(first / "x")
    assert sorted(os.listdir(second)) == ["x", "y"]


def test_directory_that_both_mounts_move_can_be_renamed(mounts):
    parents = ["incoming", "work", "published"]
    for name in parents:
        (mounts[0] / name).mkdir()
    (mounts[0] / "incoming/shot/frames").mkdir(parents=True)
    for index in range(ROUND_COUNT):
        source, target = (mounts[index % 2] / parents[step % 3] for step in (index, index + 1))
        (source / "shot").rename(target / "shot")
        (target / "shot/frames").rename(target / "frames")
        (target / "frames").rename(target / "shot/frames")
    assert os.listdir(mounts[0] / parents[ROUND_COUNT % 3] / "shot") == ["frames"]


def test_working_directory_follows_a_rename_on_its_mount(mounts):
    for path in ("incoming/shot/frames", "work/other/frames"):
        (mounts[0] / path).mkdir(parents=True)
    shot, other = mounts[0] / "incoming/shot", mounts[0] / "work/other"
    with open_descriptor(shot / "frames", os.O_PATH) as shot_frames, open_descriptor(
            other / "frames", os.O_PATH) as other_frames:
        rename_with_flags(shot, other, RENAME_EXCHANGE)
        for descriptor, path in [(shot_frames, other / "frames"), (other_frames, shot / "frames")]:
            assert path.is_dir() and os.readlink(f"/proc/self/fd/{descriptor}") == str(path)


@pytest.mark.parametrize("kind", ["rename", "exchange", "symlink"])
def test_replacement_gives_one_whole_version(paths, kind):
    def publish_version(index):
        version = paths[1].with_name(f"version-{index}")
        version.write_bytes(bytes([index % 256]) * (index % 256 + 1) * KIB)
        if kind == "symlink":
            version = version.with_name("link")
            version.symlink_to(f"version-{index}")
        if kind == "exchange" and paths[1].exists():
            rename_with_flags(version, paths[1], RENAME_EXCHANGE)
        else:
            version.rename(paths[1])

    publish_version(0)
    versions = set()

    def read_version():
        data = paths[0].read_bytes()
        assert data == data[:1] * (data[0] + 1) * KIB
        versions.add(data[0])
        return len(versions) >= ROUND_COUNT

    with repeat_in_background(lambda index: publish_version(index + 1)):
        run_in_parallel(wait_until, [read_version] * 4, ["enough versions were read"] * 4)


@pytest.mark.parametrize("idle_seconds", [0, pytest.param(3600, marks=pytest.mark.long)])
def test_replaced_file_stays_readable_while_open(cluster, paths, idle_seconds):
    data = os.urandom(3 * MIB)
    paths[1].write_bytes(data)
    with open(paths[0], "rb") as file:
        rename_into_place(paths[1])
        wait_for_reclaim(paths[1].parent)
        # The next leader must learn that the file is open.
        cluster.kill(cluster.get_leader())
        wait_for_reclaim(paths[1].parent)
        time.sleep(idle_seconds)
        assert file.read() == data
    wait_until(lambda: get_used_bytes(paths[1].parent) == 0, "the space was freed")


def test_unlinked_file_stays_writable_while_open(paths):
    data = os.urandom(3 * MIB)
    with open_descriptor(paths[0], os.O_CREAT | os.O_RDWR) as writer:
        with open_descriptor(paths[1], os.O_RDONLY) as reader:
            paths[1].unlink()
            wait_for_reclaim(paths[1].parent)
            os.write(writer, data)
            os.fsync(writer)
            os.fchmod(writer, 0o600)
            assert os.pread(reader, 4 * MIB, 0) == data
        assert Path(f"/proc/self/fd/{writer}").read_bytes() == data
        assert os.fstat(writer).st_nlink == 0 and get_used_bytes(paths[1].parent) >= len(data)
    wait_until(lambda: get_used_bytes(paths[1].parent) == 0, "the space was freed")


def test_unlinked_fifo_stays_usable_while_open(paths):
    os.mkfifo(paths[0])
    with open_descriptor(paths[0], os.O_RDWR) as descriptor:
        paths[1].unlink()
        wait_for_reclaim(paths[1].parent)
        os.write(descriptor, b"token")
        assert os.read(descriptor, 9) == b"token"
        status = os.fstat(descriptor)
        assert stat.S_ISFIFO(status.st_mode) and status.st_nlink == 0


def test_inode_numbers_never_repeat(cluster, paths):
    inode_numbers = []
    for _ in range(2):
        for index in range(100):
            paths[index % 2].touch()
            inode_numbers.append(paths[0].stat().st_ino)
            paths[1].unlink()
        wait_for_reclaim(paths[1].parent)
        cluster.stop()
        cluster.start()
    assert len(set(inode_numbers)) == 200


def test_opposite_renames_do_not_deadlock(mounts):
    def move_files(mount_path, source, target):
        for index in range(100):
            name = f"{source}-{index}"
            (mount_path / source / name).touch()
            (mount_path / source / name).rename(mount_path / target / name)
            assert name in os.listdir(mount_path / target)

    for name in "xy":
        (mounts[0] / name).mkdir()
    run_in_parallel(move_files, mounts, "xy", "yx")
    assert [len(os.listdir(mounts[1] / name)) for name in "xy"] == [100, 100]


def test_opposite_directory_moves_create_no_cycle(mounts):
    def move_directory(mount_path, source, target):
        try:
            (mount_path / source).rename(mount_path / target / source)
        except OSError as error:
            assert error.errno in (errno.ENOENT, errno.EINVAL)
            return False
        return True

    for index in range(ROUND_COUNT):
        names = [f"x{index}", f"y{index}"]
        for name in names:
            (mounts[0] / name).mkdir()
        assert run_in_parallel(move_directory, mounts, names, names[::-1]).count(True) == 1
    assert len(run_program("find", mounts[1]).split()) == 1 + 2 * ROUND_COUNT


def test_one_exclusive_create_wins(paths):
    def try_create(path):
        with suppress(FileExistsError):
            path.touch(exist_ok=False)
            return True

    for _ in range(ROUND_COUNT):
        assert run_in_parallel(try_create, paths * 2).count(True) == 1
        paths[0].unlink()
