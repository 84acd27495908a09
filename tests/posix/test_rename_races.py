"""The kernel skips a rename whose two lookups return one node, which is right for hard links."""

import errno
import os
import time

import pytest

from system_calls import (RENAME_EXCHANGE, RENAME_NOREPLACE, open_descriptor, rename_with_flags,
                          run_in_parallel)

JOB_COUNT = 100


def try_rename(source, target, flags):
    try:
        rename_with_flags(source, target, flags)
    except OSError as error:
        assert error.errno in ((errno.ENOENT, errno.EEXIST) if flags else (errno.ENOENT,))
        return False
    return True


@pytest.mark.parametrize("flags", [0, RENAME_NOREPLACE])
def test_each_file_is_renamed_once(mounts, flags):
    (mounts[0] / "running").mkdir()
    for index in range(JOB_COUNT):
        (mounts[0] / str(index)).touch()
    if flags == 0:
        # Lets the kernel cache the sources.
        time.sleep(1.2)

    def claim_jobs(root):
        for index in list(range(JOB_COUNT)) * 10:
            (root / str(index)).exists()
        return sum(try_rename(root / str(index), root / f"running/{index}", flags)
                   for index in range(JOB_COUNT))

    assert sum(run_in_parallel(claim_jobs, mounts)) == JOB_COUNT


def test_directory_is_never_its_own_conflict(cluster):
    a, b = cluster.get_mount_paths()
    (a / "left").mkdir()

    def move_directory(root):
        for _ in range(150):
            for source, target in (("left", "right"), ("right", "left")):
                try:
                    rename_with_flags(root / source, root / target, RENAME_NOREPLACE)
                except OSError as error:
                    assert error.errno == errno.ENOENT

    run_in_parallel(move_directory, [a, b])


def test_no_exchange_of_files_with_hard_links_is_lost(mounts):
    for name in ("left", "right"):
        (mounts[0] / name).write_text(name)
        os.link(mounts[0] / name, mounts[0] / f"{name}.link")

    def exchange_files(root):
        for _ in range(5):
            rename_with_flags(root / "left", root / "right", RENAME_EXCHANGE)

    for _ in range(15):
        run_in_parallel(exchange_files, mounts)
        assert [(root / "left").read_text() for root in mounts] == ["left", "left"]


def test_rename_between_hard_links_does_nothing(mounts):
    source, target = mounts[0] / "source", mounts[0] / "target"
    source.touch()
    os.link(source, target)
    with open_descriptor(source, os.O_RDONLY) as descriptor:
        source.rename(target)
        assert os.readlink(f"/proc/self/fd/{descriptor}") == str(source)
    assert sorted(os.listdir(mounts[1])) == ["source", "target"]


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_RDWR | os.O_CREAT])
def test_remotely_renamed_file_opens(mounts, flags):
    (mounts[1] / "old").write_text("data")
    (mounts[0] / "old").stat()
    (mounts[1] / "old").rename(mounts[1] / "new")
    with open_descriptor(mounts[0] / "new", flags) as descriptor:
        assert os.read(descriptor, 8) == b"data"
