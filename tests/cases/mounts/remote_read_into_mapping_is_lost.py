"""Bytes that read() takes from another mount into pages with earlier stores vanish beside a second
mmap, and no call fails (P1).
"""

import mmap
import multiprocessing
import os
import time

from case_calls import read_file, try_call, write_file
from case_setup import IS_CONTROL, KIB, run_and_exit, start_mounts

FRAME_SIZE = 512 * KIB
ROUND_COUNT = 20


def map_repeatedly(path: str) -> None:
    with open(path, "rb") as file:
        while True:
            mmap.mmap(file.fileno(), FRAME_SIZE, prot=mmap.PROT_READ).close()
            time.sleep(0.002)


def read_frame(source_path: str, target_path: str) -> None:
    with (open(source_path, "rb", 0) as source, open(target_path, "r+b") as target,
          mmap.mmap(target.fileno(), FRAME_SIZE) as mapping):
        mapping[:] = b"\xff" * FRAME_SIZE
        assert os.preadv(source.fileno(), [mapping], 0) == FRAME_SIZE
        mapping.flush()


def run_case() -> bool:
    """The control reads through the mount of the mapping."""
    with start_mounts("--size", "256M") as (_, a, b):
        write_file(a + "/frame", bytes(FRAME_SIZE))
        viewer = multiprocessing.Process(target=map_repeatedly, args=(a + "/frame",), daemon=True)
        viewer.start()
        try:
            for index in range(ROUND_COUNT):
                data = bytes([1 + index]) * FRAME_SIZE
                write_file(b + "/source", data)
                outcome = try_call(read_frame, (a if IS_CONTROL else b) + "/source", a + "/frame")
                assert outcome == "ok" or not IS_CONTROL, outcome
                if outcome == "ok" and read_file(b + "/frame") != data:
                    print(f"round {index} has old bytes after msync and close")
                    return True
        finally:
            viewer.kill()
            viewer.join()
    return False


if __name__ == "__main__":
    run_and_exit(run_case)
