"""B sees a file's final size and mtime before its data, so a poller keeps a torn copy."""

import multiprocessing
import os
import time

from case_calls import write_file
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts


CHUNK_COUNT = 40
ROUND_COUNT = 10


def get_cache_key(descriptor):
    status = os.fstat(descriptor)
    return status.st_size, status.st_mtime_ns


def poll_file(path, pipe):
    """Reloads the file's last 4 chunks when its size or mtime changes, as rsync or a cache does."""
    descriptor = os.open(path, os.O_RDONLY)
    cache_key = None
    while True:
        is_requested = pipe.poll()
        if (key := get_cache_key(descriptor)) != cache_key:
            cache_key = key
            copy = bytes(
                os.pread(descriptor, 1, (CHUNK_COUNT - index) * MIB)[0] for index in (4, 3, 2, 1)
            )
        if is_requested:
            pipe.recv()
            pipe.send(copy)


def run_case():
    """The control polls on the writer's mount."""
    stale_count = 0
    with start_mounts("--size", "1G") as (_, mount_a, mount_b):
        write_file(mount_a + "/cache", bytes(CHUNK_COUNT * MIB))
        pipe, poller_pipe = multiprocessing.Pipe()
        polled_path = (mount_a if IS_CONTROL else mount_b) + "/cache"
        poller = multiprocessing.Process(target=poll_file, args=(polled_path, poller_pipe))
        poller.start()
        try:
            for version in range(1, ROUND_COUNT + 1):
                with open(mount_a + "/cache", "r+b", buffering=0) as file:
                    for _ in range(CHUNK_COUNT):
                        file.write(bytes([version]) * MIB)
                time.sleep(0.2)
                pipe.send(None)
                copy = list(pipe.recv())
                if copy != [version] * 4:
                    stale_count += 1
                    print(
                        f"after the close of version {version}, size and mtime are unchanged "
                        f"since the poller read versions {copy}"
                    )
        finally:
            poller.kill()
            poller.join()
    print(f"stale copies: {stale_count} of {ROUND_COUNT}")
    assert_correct(stale_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
