"""Bytes that read() puts into a mapping vanish beside an open, if the file had pages (P1)."""

import mmap
import multiprocessing
import os
import time

from case_calls import read_file, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_mounts

FRAME_SIZE = 512 * KIB
ROUND_COUNT = 150


def poll_file(path):
    while True:
        os.close(os.open(path, os.O_RDONLY))
        time.sleep(0.002)


def read_into_mapping(source_path, target_path):
    source = os.open(source_path, os.O_RDONLY | os.O_DIRECT)
    target = os.open(target_path, os.O_RDWR)
    with mmap.mmap(target, FRAME_SIZE) as mapping:
        assert os.preadv(source, [mapping], 0) == FRAME_SIZE
        mapping.flush()
    os.fsync(target)
    os.close(target)
    os.close(source)


def run_case():
    """In the control, the viewer polls the source instead of the mapped file."""
    damaged_count = 0
    with start_mounts("--size", "1G") as (_, a, b):
        for name in ("source", "frame"):
            write_file(f"{a}/{name}", bytes(FRAME_SIZE))
        viewer = multiprocessing.Process(
            target=poll_file, args=(a + ("/source" if IS_CONTROL else "/frame"),), daemon=True)
        viewer.start()
        try:
            for index in range(ROUND_COUNT):
                data = bytes([1 + index]) * FRAME_SIZE
                write_file(a + "/source", data)
                read_into_mapping(a + "/source", a + "/frame")
                damaged_count += read_file(b + "/frame") != data
        finally:
            viewer.kill()
            viewer.join()
    print(f"frames with old bytes after msync, fsync and close: {damaged_count} of {ROUND_COUNT}")
    assert_correct(damaged_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
