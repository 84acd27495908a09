"""While B keeps exchanging directories, a path walk through one of them gives ESTALE on A.

Every name exists throughout. A process on A renames an unrelated file; --control omits it.
"""

import errno
import multiprocessing
import os
import random
import time

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

AT_FDCWD = -100
RENAME_EXCHANGE = 2
NAMES = ["p0/a", "p0/b", "p1/a", "p2/a"]
READER_COUNT = 8
RUN_SECONDS = 25


def open_directories(root, stop_event):
    while not stop_event.is_set():
        name = random.choice(NAMES)
        try:
            os.close(os.open(f"{root}/{name}", os.O_DIRECTORY))
        except OSError as error:
            print(f"open of {name} gave {errno.errorcode[error.errno]}")
            stop_event.set()


def rename_file(root, stop_event):
    paths = [f"{root}/p0/file", f"{root}/p1/file"]
    os.mknod(paths[0])
    while not IS_CONTROL and not stop_event.is_set():
        os.rename(*paths)
        paths.reverse()


def check_walks():
    with start_mounts("--size", "256M") as (_, a, b):
        for name in NAMES:
            os.makedirs(f"{b}/{name}")
        stop_event = multiprocessing.Event()
        processes = [multiprocessing.Process(target=function, args=(a, stop_event))
                     for function in [rename_file] + [open_directories] * READER_COUNT]
        for process in processes:
            process.start()
        deadline = time.monotonic() + RUN_SECONDS
        try:
            while not stop_event.is_set() and time.monotonic() < deadline:
                left, right = (os.fsencode(f"{b}/{name}") for name in random.sample(NAMES, 2))
                assert LIBC.renameat2(AT_FDCWD, left, AT_FDCWD, right, RENAME_EXCHANGE) == 0
                time.sleep(random.random() * 0.01)
            assert_correct(not stop_event.is_set())
        finally:
            stop_event.set()
            for process in processes:
                process.join()


if __name__ == "__main__":
    run_and_exit(check_walks)
