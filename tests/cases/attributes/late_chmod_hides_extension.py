"""sendfile finds the end of the file before another mount's closed append (P2).

A thread of low priority gets the reply to its fchmod before the append, and sets the kernel's size
from it afterwards. The control's thread has normal priority.
"""

import ctypes
import multiprocessing
import os
import time

from case_calls import read_by_sendfile, write_file
from case_priorities import occupy_cpu, starve_thread
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

RECORD = b"x" * 100
REPLY_SECONDS = 0.004
ROUND_COUNT = 16


def change_mode(path: str, cpu: int, has_started: ctypes.c_bool) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    if not IS_CONTROL:
        starve_thread(cpu)
    has_started.value = True
    os.fchmod(descriptor, 0o600)
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


def read_after_append(path: str, remote_path: str, cpu: int) -> bytes:
    write_file(path, RECORD)
    with open(path, "rb", 0) as file:
        has_started = multiprocessing.RawValue(ctypes.c_bool)
        caller = multiprocessing.Process(target=change_mode, args=(path, cpu, has_started))
        caller.start()
        while not has_started.value:
            assert not caller.exitcode, f"exit_code={caller.exitcode}"
            time.sleep(0.0005)
        time.sleep(REPLY_SECONDS)
        with open(remote_path, "ab") as remote_file:
            remote_file.write(RECORD)
        read_by_sendfile(file.fileno())
        caller.join()
        return read_by_sendfile(file.fileno())


def run_case() -> None:
    with start_mounts("--size", "256M") as (_, a, b), occupy_cpu() as cpu:
        lengths = [len(read_after_append(f"{a}/log-{index}", f"{b}/log-{index}", cpu))
                   for index in range(ROUND_COUNT)]
    print(f"bytes in each round: {lengths}")
    assert_correct(set(lengths) == {2 * len(RECORD)})


if __name__ == "__main__":
    run_and_exit(run_case)
