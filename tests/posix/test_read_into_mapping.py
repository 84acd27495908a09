"""A direct read whose buffer is a shared mapping, while the kernel drops that file's pages."""

import mmap
import multiprocessing
import os
import time
from pathlib import Path

import pytest

from system_calls import MIB, PAGE_SIZE, open_descriptor, requires_root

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
