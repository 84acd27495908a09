"""A direct read whose buffer is a shared mapping, while the kernel drops that file's pages."""

import errno
import mmap
import multiprocessing
import os
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from event_counts import read_event_count
from fault_cluster import FaultCluster
from harness import wait_until
from system_calls import MIB, PAGE_SIZE, expect_errno, open_descriptor, requires_root

pytestmark = requires_root

# A call has two requests.
FRAME_SIZE = MIB + 16 * PAGE_SIZE
HEADER_SIZE = 100
ROUND_COUNT = 3


def map_again(paths: list[Path], index: int) -> None:
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        mmap.mmap(descriptor, PAGE_SIZE, prot=mmap.PROT_READ).close()


def resize_file(paths: list[Path], index: int) -> None:
    os.truncate(paths[0], 2 * FRAME_SIZE + index % 2 * PAGE_SIZE)


def write_remotely(paths: list[Path], index: int) -> None:
    with open_descriptor(paths[1], os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, b"%8d" % index, 2 * FRAME_SIZE - 8)
    paths[0].stat()


TRIGGERS = {function.__name__: function for function in (map_again, resize_file, write_remotely)}


def repeat_trigger(name: str, paths: list[Path]) -> None:
    for index in range(1 << 30):
        TRIGGERS[name](paths, index)
        time.sleep(0.002)


def read_frame(source: int, frame: memoryview, call_index: int) -> int:
    os.lseek(source, HEADER_SIZE, os.SEEK_SET)
    if call_index == 0:
        return open(source, "rb", buffering=0, closefd=False).readinto(frame)
    if call_index == 1:
        return os.readv(source, [frame[:1000], frame[1000:]])
    return os.preadv(source, [bytearray(HEADER_SIZE), frame], 0) - HEADER_SIZE


@pytest.mark.parametrize(
    ("kernel_features", "trigger_name"),
    [*(("current", name) for name in TRIGGERS), ("baseline", "resize_file")],
    indirect=["kernel_features"])
def test_read_into_mapping_is_kept(paths: list[Path], trigger_name: str) -> None:
    source_path = paths[0].with_name("source")
    paths[0].write_bytes(bytes(2 * FRAME_SIZE))
    trigger = multiprocessing.Process(target=repeat_trigger, args=(trigger_name, paths))
    trigger.start()
    try:
        for index in range(ROUND_COUNT):
            data = os.urandom(FRAME_SIZE)
            source_path.write_bytes(bytes(HEADER_SIZE) + data)
            with (open_descriptor(source_path, os.O_RDONLY | os.O_DIRECT) as source,
                  open_descriptor(paths[0], os.O_RDWR) as target,
                  mmap.mmap(target, FRAME_SIZE) as mapping, memoryview(mapping) as frame):
                assert read_frame(source, frame, index % 3) == FRAME_SIZE
                mapping.flush()
            is_intact = paths[1].read_bytes()[:FRAME_SIZE] == data
            assert is_intact, f"round {index} lost bytes"
        assert trigger.is_alive()
    finally:
        trigger.kill()
        trigger.join()


requires_held_pages = pytest.mark.skipif(
    tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 16)
    or os.environ.get("ARENAFS_BASELINE_KERNEL") == "1",
    reason="the daemon holds pages only with the features of Linux 6.16")


@contextmanager
def map_frame(path: Path) -> Iterator[mmap.mmap]:
    """Ignores an error of the close."""
    descriptor = os.open(path, os.O_RDWR)
    try:
        with mmap.mmap(descriptor, 16 * PAGE_SIZE) as mapping:
            yield mapping
    finally:
        with suppress(OSError):
            os.close(descriptor)


def get_mapped_size(path: Path) -> int:
    """Returns the bytes of the mapping of `path` that are in this process's page tables."""
    text = Path("/proc/self/smaps").read_text()
    return int(re.findall(rf"{re.escape(str(path))}\n.*?Rss: +(\d+)", text, re.DOTALL)[0]) * 1024


@requires_held_pages
@pytest.mark.cluster_flags(mounts=3)
@pytest.mark.parametrize("trigger_name", [*TRIGGERS, "none"])
def test_lost_read_from_another_mount_fails_msync(cluster: FaultCluster, paths: list[Path],
                                                  trigger_name: str) -> None:
    source_path = paths[2].with_name("source")
    source_path.write_bytes(b"n" * 16 * PAGE_SIZE)
    paths[0].write_bytes(b"o" * 2 * FRAME_SIZE)
    with (open_descriptor(source_path, os.O_RDONLY) as source, map_frame(paths[0]) as mapping,
          ThreadPoolExecutor() as executor):
        with cluster.pause_processes("mount-2"):
            reading = executor.submit(os.preadv, source, [mapping], 0)
            wait_until(lambda: get_mapped_size(paths[0]) == len(mapping), "the pages were pinned")
            if trigger_name != "none":
                TRIGGERS[trigger_name](paths, 1)
                # An open waits until the stale pages are dropped.
                os.close(os.open(paths[0], os.O_RDONLY))
        assert reading.result() == len(mapping)
        if trigger_name == "none":
            mapping.flush()
            assert paths[1].read_bytes()[:len(mapping)] == source_path.read_bytes()
        else:
            with expect_errno(errno.EIO):
                mapping.flush()


@requires_held_pages
@pytest.mark.parametrize("truncating_index", [0, 1])
def test_stores_to_held_pages_are_no_loss(paths: list[Path], truncating_index: int) -> None:
    paths[0].write_bytes(b"o" * 16 * PAGE_SIZE)
    with map_frame(paths[0]) as mapping:
        for value in (b"o", b"a", b"a"):
            mapping[:] = value * len(mapping)
            mapping.flush()
        mapping[:] = b"b" * len(mapping)
        for size in (PAGE_SIZE + 1, len(mapping)):
            os.truncate(paths[truncating_index], size)
            paths[0].stat()
        mapping.flush()
    assert paths[1].read_bytes()[:PAGE_SIZE] == b"b" * PAGE_SIZE


@requires_held_pages
def test_program_with_held_pages_runs_right_after_its_close(paths: list[Path]) -> None:
    program = Path("/bin/true").read_bytes() + bytes(16 * PAGE_SIZE)
    for _ in range(200):
        with open_descriptor(paths[0], os.O_RDWR | os.O_CREAT) as descriptor:
            os.fchmod(descriptor, 0o755)
            os.ftruncate(descriptor, len(program))
            with mmap.mmap(descriptor, len(program)) as mapping:
                mapping[:] = program
        os.waitpid(os.posix_spawn(paths[0], [paths[0]], {}), 0)
        paths[0].unlink()


@requires_held_pages
def test_direct_descriptor_is_not_spliced(cluster: FaultCluster, paths: list[Path]) -> None:
    paths[0].write_bytes(bytes(PAGE_SIZE))
    with (open_descriptor(paths[0], os.O_RDWR | os.O_DIRECT) as descriptor,
          mmap.mmap(descriptor, PAGE_SIZE) as mapping):
        mapping[0] = 0
        mapping.flush()
    assert read_event_count(cluster, "fuse.page_splice_timed_out") == 0


@requires_held_pages
def test_descriptors_are_not_searched_for_each_file(cluster: FaultCluster,
                                                    paths: list[Path]) -> None:
    file_count = 50
    with ExitStack() as stack:
        mappings = []
        for index in range(file_count):
            path = paths[0].with_name(f"frame-{index}")
            path.touch()
            os.truncate(path, 16 * PAGE_SIZE)
            mappings.append(stack.enter_context(map_frame(path)))
        for mapping in mappings:
            mapping[0] = 0
            mapping.flush()
        assert file_count <= read_event_count(cluster, "fuse.descriptor_inspected") < 8 * file_count
