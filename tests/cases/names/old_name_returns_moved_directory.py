"""After B's acknowledged exchange of two directories, a name on A resolves to its old directory."""

import multiprocessing
import os
import random
import time

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

AT_FDCWD = -100
RENAME_EXCHANGE = 2
NAMES = ["p0/a", "p0/b", "p1/a", "p2/a"]
READER_COUNT = 5
RUN_SECONDS = 25


def read_names(root, states, counters, stop_event):
    """`counters` has the numbers of acknowledged and of started exchanges."""
    while not stop_event.is_set():
        index = random.randrange(len(NAMES))
        first = counters[0]
        try:
            inode = os.lstat(f"{root}/{NAMES[index]}").st_ino
        except OSError:
            continue
        expected = {state[index] for state in states[first:counters[1] + 1]}
        if inode not in expected:
            print(f"{NAMES[index]} has inode {inode}, expected one of {expected}")
            stop_event.set()
        time.sleep(random.random() * 0.004)


def check_names():
    with start_mounts("--size", "256M") as (_, a, b):
        # With --control, A exchanges the directories itself.
        root = a if IS_CONTROL else b
        for name in NAMES:
            os.makedirs(f"{b}/{name}")
        states = [[os.stat(f"{b}/{name}").st_ino for name in NAMES]]
        pairs = [random.sample(range(len(NAMES)), 2) for _ in range(5000)]
        for left, right in pairs:
            state = list(states[-1])
            state[left], state[right] = state[right], state[left]
            states.append(state)
        counters, stop_event = multiprocessing.RawArray("l", 2), multiprocessing.Event()
        readers = [multiprocessing.Process(target=read_names,
                                           args=(a, states, counters, stop_event))
                   for _ in range(READER_COUNT)]
        for reader in readers:
            reader.start()
        deadline = time.monotonic() + RUN_SECONDS
        try:
            for pair in pairs:
                if stop_event.is_set() or time.monotonic() > deadline:
                    break
                left, right = (os.fsencode(f"{root}/{NAMES[index]}") for index in pair)
                counters[1] += 1
                assert LIBC.renameat2(AT_FDCWD, left, AT_FDCWD, right, RENAME_EXCHANGE) == 0
                counters[0] += 1
                time.sleep(random.random() * 0.03)
            print(f"exchange_count={counters[0]}")
            assert_correct(not stop_event.is_set())
        finally:
            stop_event.set()
            for reader in readers:
                reader.join()


if __name__ == "__main__":
    run_and_exit(check_names)
