"""A lists a large directory while B changes it."""

import collections
import ctypes
import os
import re
import sys
from pathlib import Path

import pytest

from system_calls import KIB, LIBC, MIB, repeat_in_background

# The offset of d_name in struct dirent.
NAME_OFFSET = 19
CREATOR_COUNT = 32
SEEK_INTERVAL = 700
CREATE_SCRIPT = """import os, sys
os.chdir(sys.argv[1])
for index in range(*map(int, sys.argv[2:])):
    os.mknod(f"stable-{index}")
"""

LIBC.opendir.restype = LIBC.readdir.restype = ctypes.c_void_p
LIBC.telldir.restype = ctypes.c_long


def list_with_seeks(path):
    """Yields the names. Periodically reopens the directory and seeks to the saved position."""
    position = 0
    while True:
        stream = ctypes.c_void_p(LIBC.opendir(bytes(path)))
        try:
            LIBC.seekdir(stream, ctypes.c_long(position))
            for _ in range(SEEK_INTERVAL):
                ctypes.set_errno(0)
                if not (entry := LIBC.readdir(stream)):
                    assert ctypes.get_errno() == 0
                    return
                yield ctypes.string_at(entry + NAME_OFFSET).decode()
            position = LIBC.telldir(stream)
        finally:
            LIBC.closedir(stream)


def get_resident_bytes(pid):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * KIB


@pytest.mark.cluster_flags(mounts=6)
@pytest.mark.parametrize("entry_count", [4000, pytest.param(1_000_000, marks=pytest.mark.long)])
def test_listing_returns_each_stable_entry_once(cluster, mounts, entry_count):
    first, second, *others = mounts
    creators = [cluster.start_child(sys.executable, "-c", CREATE_SCRIPT,
                                    others[index % len(others)], index, entry_count, CREATOR_COUNT)
                for index in range(CREATOR_COUNT)]
    assert [creator.wait() for creator in creators] == [0] * CREATOR_COUNT

    def change_directory(index):
        (second / f"new-{index}").touch()
        if index % 2:
            (second / f"new-{index - 1}").unlink()

    initial_resident_bytes = get_resident_bytes(cluster.get_pid("mount-0"))
    name_counts = collections.Counter()
    with repeat_in_background(change_directory):
        for index, name in enumerate(list_with_seeks(first)):
            name_counts[name] += 1
            # A listing that has begun blocks no change.
            if index % SEEK_INTERVAL == 1:
                (others[0] / f"new-other-{index}").touch()
    assert set(name_counts.values()) == {1}
    assert {name for name in name_counts if not name.startswith("new-")} == {
        ".", "..", *(f"stable-{index}" for index in range(entry_count))}
    assert get_resident_bytes(cluster.get_pid("mount-0")) - initial_resident_bytes < 32 * MIB


def test_removal_during_a_listing_skips_no_entry(mounts):
    names = {f"{index:0100}" for index in range(1200)}
    for name in names:
        os.mknod(mounts[1] / name)
    for entry in os.scandir(mounts[0]):
        os.unlink(mounts[1] / entry.name)
        names.remove(entry.name)
    assert not names
