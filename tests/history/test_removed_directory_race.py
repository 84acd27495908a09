"""A call that removes a directory must not kill another one in the caller's kernel."""

import os
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
from c_library import LIBC
from harness import Cluster

AT_FDCWD = -100
RENAME_EXCHANGE = 2


def remove_directory(mount_path: Path) -> None:
    (mount_path / "a").rmdir()


def replace_directory(mount_path: Path) -> None:
    (mount_path / "c").rename(mount_path / "a")


def rename_to_same_name(mount_path: Path) -> None:
    (mount_path / "a").rename(mount_path / "a")


@pytest.mark.parametrize("remove", [remove_directory, replace_directory, rename_to_same_name])
def test_concurrently_renamed_directory_stays_usable(
        cluster: Cluster, remove: Callable[[Path], None]) -> None:
    """The kernel marks the directory that it looked up as dead, whichever one was removed."""
    local, remote = cluster.get_mount_paths()
    (local / "a").mkdir()
    (local / "a/file").touch()
    descriptor = os.open(local / "a", os.O_RDONLY)
    is_stopped = threading.Event()

    def exchange_directories() -> None:
        while not is_stopped.is_set():
            LIBC.renameat2(AT_FDCWD, bytes(remote / "a"), AT_FDCWD, bytes(remote / "b"),
                           RENAME_EXCHANGE)

    thread = threading.Thread(target=exchange_directories)
    thread.start()
    try:
        for _ in range(500):
            for name in ("a", "b", "c"):
                with suppress(OSError):
                    (local / name).mkdir()
            with suppress(OSError):
                remove(local)
            assert os.listdir(descriptor) == ["file"]
    finally:
        is_stopped.set()
        thread.join()
        os.close(descriptor)
