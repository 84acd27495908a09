"""Bytes that read() puts into a shared mapping vanish if another process calls stat or open on the
file (P1).
"""

import contextlib
import mmap
import os
import signal
import time

from case_calls import read_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


TILE_SIZE = 512 << 10
TILE_COUNT = 4
FRAME_COUNT = 100


def open_and_close(path):
    os.close(os.open(path, os.O_RDONLY))


def start_viewer(function, path):
    """Starts a process that calls `function(path)` every 5 ms."""
    pid = os.fork()
    if pid == 0:
        try:
            while True:
                with contextlib.suppress(FileNotFoundError):
                    function(path)
                time.sleep(0.005)
        finally:
            os._exit(1)
    return pid


def copy_through_mapping(source_path, target_path):
    """Returns only if every call has succeeded."""
    # O_DIRECT matters only before Linux 6.6. Later kernels get a direct handle for every open.
    source = os.open(source_path, os.O_RDONLY | os.O_DIRECT)
    target = os.open(target_path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(target, TILE_COUNT * TILE_SIZE)
    with mmap.mmap(target, TILE_COUNT * TILE_SIZE) as mapping, memoryview(mapping) as view:
        for offset in range(0, TILE_COUNT * TILE_SIZE, TILE_SIZE):
            if os.preadv(source, [view[offset:offset + TILE_SIZE]], 0) != TILE_SIZE:
                raise OSError(f"short read of the source for offset={offset}")
            mapping.flush()
    os.fsync(target)
    os.close(target)
    os.close(source)


def run_case():
    """In the control, the viewer polls the source instead of the mapped file."""
    has_loss = False
    with start_mounts("--size", "256M") as (_, mount_a, mount_b):
        with open(mount_a + "/source", "wb") as file:
            file.write(b"\7" * TILE_SIZE)
        for function in (os.stat, open_and_close):
            viewer_pid = start_viewer(function, mount_a + ("/source" if IS_CONTROL else "/frame"))
            damaged_count = 0
            try:
                for _ in range(FRAME_COUNT):
                    copy_through_mapping(mount_a + "/source", mount_a + "/frame")
                    damaged_count += read_file(mount_b + "/frame") != b"\7" * (
                        TILE_COUNT * TILE_SIZE
                    )
                    os.unlink(mount_a + "/frame")
            finally:
                os.kill(viewer_pid, signal.SIGKILL)
                os.waitpid(viewer_pid, 0)
            print(
                f"{function.__name__}: frames with zeros on B after a successful msync, fsync and"
                f" close: {damaged_count} of {FRAME_COUNT}"
            )
            has_loss |= damaged_count > 0
    assert_correct(not has_loss)


if __name__ == "__main__":
    run_and_exit(run_case)
