"""In a container, a local rename breaks getcwd, and rmdir marks a live directory as removed."""

import contextlib
import multiprocessing
import os
import time

from c_library import LIBC
from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit


ROUND_COUNT = 200
BACKGROUND_PROCESS_COUNT = 2
AT_FDCWD = -100
RENAME_EXCHANGE = 2


@contextlib.contextmanager
def run_in_background(function, argument, count):
    processes = [multiprocessing.Process(target=function, args=(argument,)) for _ in range(count)]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.join()


def look_up_forever(mount):
    while True:
        os.path.exists(mount + "/textures/wood/diffuse")


def count_lost_working_directories(mount):
    """Renames the working directory through its own mount, and then visits the new path."""
    lost_count = 0
    for index in range(ROUND_COUNT):
        os.mkdir(f"{mount}/old{index}")
        os.chdir(f"{mount}/old{index}")
        os.rename(f"{mount}/old{index}", f"{mount}/new{index}")
        os.stat(f"{mount}/new{index}")
        try:
            os.getcwd()
        except FileNotFoundError:
            lost_count += 1
    return lost_count


def exchange_forever(root):
    while True:
        LIBC.renameat2(
            AT_FDCWD, f"{root}/left".encode(), AT_FDCWD, f"{root}/right".encode(), RENAME_EXCHANGE
        )


def count_dead_directories(a, b):
    """Removes `left` on A while B exchanges it with `right`, and then creates a file in the
    survivor.
    """
    dead_count = 0
    for index in range(ROUND_COUNT // 4):
        for name in ("", "/left", "/right"):
            os.mkdir(f"{b}/pair{index}{name}")
        descriptor = os.open(f"{a}/pair{index}/left", os.O_DIRECTORY)
        with run_in_background(exchange_forever, f"{b}/pair{index}", 1):
            time.sleep(0.02)
            with contextlib.suppress(OSError):
                os.rmdir(f"{a}/pair{index}/left")
        if os.fstat(descriptor).st_nlink > 0:
            try:
                os.mknod("file", dir_fd=descriptor)
            except FileNotFoundError:
                dead_count += 1
        os.close(descriptor)
    return dead_count


def check_renames():
    with start_cluster_for_container(mounts=2, size="256M") as cluster:
        a, b = map(str, cluster.get_mount_paths())
        os.makedirs(a + "/textures/wood")
        with run_in_background(look_up_forever, a, BACKGROUND_PROCESS_COUNT):
            lost_count = count_lost_working_directories(a)
            dead_count = count_dead_directories(a, b)
    print(f"getcwd gave ENOENT after a rename on the same mount: {lost_count} of {ROUND_COUNT}")
    print(f"existing directories in which a create gave ENOENT: {dead_count} of {ROUND_COUNT // 4}")
    assert_correct(lost_count + dead_count == 0)


if __name__ == "__main__":
    run_and_exit(check_renames)
