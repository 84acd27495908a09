"""Jobs that keep 2,000 resized and mapped files with a store each."""

import contextlib
import mmap
import multiprocessing
import os
import signal

WORKER_COUNT = 16
FILES_PER_WORKER = 125


def store_to_files(directory, barrier):
    os.mkdir(directory)
    mappings = []
    for index in range(FILES_PER_WORKER):
        descriptor = os.open(f"{directory}/{index}", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, mmap.PAGESIZE)
        mappings.append(mmap.mmap(descriptor, mmap.PAGESIZE))
        mappings[-1][0] = 1
    barrier.wait()
    signal.pause()


@contextlib.contextmanager
def keep_mapped_files(cluster):
    """The files are WORKER/INDEX on the first mount, which is killed at the end."""
    barrier = multiprocessing.Barrier(WORKER_COUNT + 1, timeout=300)
    workers = [multiprocessing.Process(target=store_to_files, daemon=True,
                                       args=(cluster.get_mount_path(0) / str(index), barrier))
               for index in range(WORKER_COUNT)]
    for worker in workers:
        worker.start()
    barrier.wait()
    try:
        yield
    finally:
        # A stalled daemon would delay the end of the case.
        cluster.kill("mount-0")
        for worker in workers:
            worker.kill()
