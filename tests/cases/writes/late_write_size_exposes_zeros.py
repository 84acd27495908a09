"""sendfile returns zeros above the end of a file that another mount has truncated (P4).

A writer of low priority gets its reply before the truncation, and raises the kernel's size only
after the last page has been loaded again. The control's writer has normal priority.
"""

import multiprocessing
import os

from case_calls import read_by_sendfile, write_file
from case_priorities import occupy_cpu, starve_thread
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

PAGE_SIZE = os.sysconf("SC_PAGE_SIZE")
RECORD = b"x" * 100
ROUND_COUNT = 8


def append_record(path: str, cpu: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    if not IS_CONTROL:
        starve_thread(cpu)
    os.write(descriptor, RECORD)
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))


def count_zeros(path: str, remote_path: str, cpu: int) -> int:
    write_file(path, b"x" * PAGE_SIZE)
    with open(path, "rb", 0) as file:
        writer = multiprocessing.Process(target=append_record, args=(path, cpu))
        writer.start()
        while os.fstat(file.fileno()).st_size == PAGE_SIZE:
            assert not writer.exitcode, f"exit_code={writer.exitcode}"
        os.truncate(remote_path, len(RECORD))
        data = read_by_sendfile(file.fileno())
        writer.join()
        return (data + read_by_sendfile(file.fileno())).count(0)


def run_case() -> None:
    with start_mounts("--size", "256M") as (_, a, b), occupy_cpu() as cpu:
        zero_counts = [count_zeros(f"{a}/log-{index}", f"{b}/log-{index}", cpu)
                       for index in range(ROUND_COUNT)]
    print(f"zeros in each round: {zero_counts}")
    assert_correct(not any(zero_counts))


if __name__ == "__main__":
    run_and_exit(run_case)
