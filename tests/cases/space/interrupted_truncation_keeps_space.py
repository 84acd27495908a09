"""If a mount dies while it truncates a fragmented file, the file has size 0 but keeps most of its
data allocated and charged to its quota, until somebody writes it again.
"""

import os
import threading
import time

from case_calls import try_call, write_file
from case_setup import (IS_CONTROL, MIB, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_cluster)

SLICE_COUNT = 40000
STRIDE = 512
COPY_COUNT = 10


def create_fragmented_file(directory):
    source = os.open(directory / "source", os.O_RDWR | os.O_CREAT)
    target = os.open(directory / "file", os.O_WRONLY | os.O_CREAT)
    for index in range(SLICE_COUNT):
        os.pwrite(source, b"x" * 50, index * STRIDE)
    for index in range(COPY_COUNT):
        offset = 0
        while length := os.copy_file_range(
            source, target, 1 << 30, offset, index * SLICE_COUNT * STRIDE + offset
        ):
            offset += length
    os.close(source)
    os.close(target)
    os.unlink(directory / "source")


def run_case():
    """--control kills the mount after the truncation has returned."""
    with start_cluster(mounts=2, size="1G") as cluster:
        a, b = (path / "shot" for path in cluster.get_mount_paths())
        a.mkdir()
        cluster.run_command("quota", "set", a, "--bytes", "30M")
        create_fragmented_file(a)
        outcomes = []
        thread = threading.Thread(
            target=lambda: outcomes.append(try_call(os.truncate, a / "file", 0))
        )
        thread.start()
        while os.stat(b / "file").st_size > 0:
            pass
        if IS_CONTROL:
            thread.join()
        cluster.kill("mount-0")
        thread.join()
        if outcomes == ["ok"] and not IS_CONTROL:
            raise SystemExit(TRIGGER_NOT_REACHED)
        cluster.wait_for_confirmed_fences(["mount-0"])
        deadline = time.monotonic() + 20
        while os.stat(b / "file").st_blocks > 0 and time.monotonic() < deadline:
            time.sleep(0.1)
        status = os.stat(b / "file")
        outcome = try_call(write_file, b / "frame", bytes(29 * MIB))
        print(f"st_size={status.st_size} st_blocks={status.st_blocks}; writing 29 MiB: {outcome}")
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
