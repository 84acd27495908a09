"""A's working directories, locks and mounts follow a directory that B renames."""

import contextlib
import errno
import fcntl
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from fault_cluster import FaultCluster
from system_calls import (RENAME_EXCHANGE, open_descriptor, rename_with_flags, requires_root,
                          run_in_parallel)
from tcp_proxy import FORWARD, HOLD

ROUND_COUNT = 30


def read_path(descriptor: int) -> Path:
    """Returns the kernel's path, as getcwd does, without a request."""
    return Path(os.readlink(f"/proc/self/fd/{descriptor}"))


def wait_for_path(descriptor: int, expected_path: Path) -> None:
    deadline = time.monotonic() + 20
    while read_path(descriptor) != expected_path and time.monotonic() < deadline:
        time.sleep(0.005)
    assert read_path(descriptor) == expected_path


def get_parent_inode(descriptor: int) -> int:
    return os.stat("..", dir_fd=descriptor).st_ino


@contextlib.contextmanager
def repeat_in_background(function: Callable[[], object]) -> Iterator[None]:
    stop_event = threading.Event()
    errors = []

    def run_loop() -> None:
        try:
            while not stop_event.is_set():
                function()
        except OSError as error:
            errors.append(error)

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
    assert errors == []


def test_parent_is_current_after_each_move(mounts: list[Path]) -> None:
    a, b = mounts
    (b / "0/shot").mkdir(parents=True)
    (b / "1").mkdir()
    inodes = [(b / name).stat().st_ino for name in "01"]
    with open_descriptor(a / "0/shot", os.O_DIRECTORY) as descriptor:
        for index in range(1, ROUND_COUNT):
            (b / f"{(index - 1) % 2}/shot").rename(b / f"{index % 2}/shot")
            assert get_parent_inode(descriptor) == inodes[index % 2]
            assert read_path(descriptor) == a / f"{index % 2}/shot"


def test_parent_is_current_beside_local_renames(mounts: list[Path]) -> None:
    a, b = mounts
    (b / "0/shot").mkdir(parents=True)
    (b / "1").mkdir()
    (b / "0/file").touch()
    inodes = [(b / name).stat().st_ino for name in "01"]

    def move_file() -> None:
        (a / "0/file").rename(a / "1/file")
        (a / "1/file").rename(a / "0/file")

    with open_descriptor(a / "0/shot", os.O_DIRECTORY) as descriptor:
        with repeat_in_background(move_file):
            for index in range(1, ROUND_COUNT):
                (b / f"{(index - 1) % 2}/shot").rename(b / f"{index % 2}/shot")
                assert get_parent_inode(descriptor) == inodes[index % 2]


def test_awaited_move_precedes_the_others(mounts: list[Path]) -> None:
    a, b = mounts
    (b / "done").mkdir()
    names = [str(index) for index in range(100)]
    for name in names:
        (b / name).mkdir()
        (a / name).stat()
    with open_descriptor(a / names[-1], os.O_DIRECTORY) as descriptor:
        for name in names:
            (b / name).rename(b / "done" / name)
        assert get_parent_inode(descriptor) == (b / "done").stat().st_ino
    assert not any((a / name).exists() for name in names)
    assert all((a / "done" / name).exists() for name in names)


def test_blocked_rename_fails_no_other_call(cluster: FaultCluster) -> None:
    array = cluster.insert_proxies([0]).array
    a, b = cluster.get_mount_paths()
    for name in ("tmp", "out", "queue/job", "done"):
        (b / name).mkdir(parents=True)
    with (open_descriptor(a / "queue/job", os.O_DIRECTORY) as job,
          open_descriptor(a / "tmp/frame", os.O_CREAT | os.O_WRONLY) as output,
          ThreadPoolExecutor() as executor):
        array.set_policy(HOLD)
        try:
            os.write(output, b"pixels")
            # Holds the kernel's mutex for renames until the data is committed.
            rename = executor.submit((a / "tmp/frame").rename, a / "out/frame")
            time.sleep(0.5)
            (b / "queue/job").rename(b / "done/job")
            parent_inode = executor.submit(get_parent_inode, job)
            assert (a / "done/job").is_dir()
            assert not (a / "queue/job").exists()
        finally:
            array.set_policy(FORWARD)
        rename.result()
        assert parent_inode.result() == (b / "done").stat().st_ino


def test_path_follows_without_a_request(mounts: list[Path]) -> None:
    a, b = mounts
    (b / "show/shot").mkdir(parents=True)
    with open_descriptor(a / "show/shot", os.O_DIRECTORY) as descriptor:
        # The cache lease of A lapses.
        time.sleep(2.5)
        (b / "new/parent").mkdir(parents=True)
        (b / "show").rename(b / "new/parent/show")
        wait_for_path(descriptor, a / "new/parent/show/shot")
        (b / "new/parent/show/shot").rename(b / "shot")
        wait_for_path(descriptor, a / "shot")


def test_exchange_and_inversion_are_followed(mounts: list[Path]) -> None:
    a, b = mounts
    (b / "outer/inner").mkdir(parents=True)
    (b / "other").mkdir()
    with (open_descriptor(a / "outer", os.O_DIRECTORY) as outer,
          open_descriptor(a / "outer/inner", os.O_DIRECTORY) as inner,
          open_descriptor(a / "other", os.O_DIRECTORY) as other):
        rename_with_flags(b / "outer", b / "other", RENAME_EXCHANGE)
        assert os.listdir(a / "other") == ["inner"]
        assert [read_path(outer), read_path(other)] == [a / "other", a / "outer"]
        (b / "other/inner").rename(b / "inner")
        (b / "other").rename(b / "inner/outer")
        assert get_parent_inode(outer) == os.fstat(inner).st_ino
        assert read_path(outer) == a / "inner/outer"


def test_lock_follows_the_directory(mounts: list[Path]) -> None:
    a, b = mounts
    (b / "old").mkdir()
    with open_descriptor(a / "old", os.O_DIRECTORY) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        (b / "old").rename(b / "new")
        with open_descriptor(a / "new", os.O_DIRECTORY) as other, pytest.raises(BlockingIOError):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


@requires_root
def test_mount_survives_lookups_of_the_old_name(mounts: list[Path], tmp_path: Path) -> None:
    a, b = mounts
    (b / "0/cache").mkdir(parents=True)
    (tmp_path / "frame").touch()
    subprocess.run(["mount", "--bind", tmp_path, a / "0/cache"], check=True)
    with open_descriptor(a / "0", os.O_DIRECTORY) as descriptor:
        try:
            for index in range(ROUND_COUNT):
                with repeat_in_background((a / str(index)).exists):
                    (b / str(index)).rename(b / str(index + 1))
                    (b / str(index)).mkdir()
                    assert os.listdir(a / str(index)) == []
                assert os.listdir(a / f"{index + 1}/cache") == ["frame"]
        finally:
            subprocess.run(["umount", "--lazy", read_path(descriptor) / "cache"], check=False)


@requires_root
@pytest.mark.parametrize("remove_name", [os.rmdir, lambda path: path.rename(path.with_name("own"))],
                         ids=["rmdir", "rename"])
def test_mount_survives_a_removal_that_loses_to_the_rename(
        mounts: list[Path], tmp_path: Path, remove_name: Callable[[Path], object]) -> None:
    a, b = mounts
    (b / "0/cache").mkdir(parents=True)
    # Both local calls fail, because their directories are not empty.
    (b / "own/file").mkdir(parents=True)
    (tmp_path / "frame").touch()
    subprocess.run(["mount", "--bind", tmp_path, a / "0/cache"], check=True)

    def try_removal() -> None:
        with pytest.raises(OSError) as raised:
            remove_name(a / str(index))
        assert raised.value.errno in (errno.ENOTEMPTY, errno.ENOENT)

    with open_descriptor(a / "0", os.O_DIRECTORY) as descriptor:
        try:
            for index in range(ROUND_COUNT):
                with ThreadPoolExecutor() as executor:
                    rename = executor.submit((b / str(index)).rename, b / str(index + 1))
                    while not rename.done():
                        try_removal()
                assert os.listdir(a / f"{index + 1}/cache") == ["frame"]
        finally:
            subprocess.run(["umount", "--lazy", read_path(descriptor) / "cache"], check=False)


@pytest.mark.parametrize("target_parent", [".", "running"])
def test_each_directory_is_renamed_once(mounts: list[Path], target_parent: str) -> None:
    (mounts[0] / "running").mkdir()
    for index in range(ROUND_COUNT):
        (mounts[0] / str(index)).mkdir()

    def claim_jobs(root: Path) -> int:
        claim_count = 0
        for index in range(ROUND_COUNT):
            try:
                (root / str(index)).rename(root / target_parent / f"job{index}")
                claim_count += 1
            except OSError as error:
                assert error.errno == errno.ENOENT
        return claim_count

    assert sum(run_in_parallel(claim_jobs, mounts)) == ROUND_COUNT
