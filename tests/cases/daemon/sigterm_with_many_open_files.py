"""SIGTERM of a mount with 20,000 files open for writing takes 60 s and drops accepted data, with no
fault.
"""

import multiprocessing
import os
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

IS_CPU_HEAVY = True


# --control stays below kMaxRetryRecordsPerMember, which is 16,384.
FILE_COUNT = 15000 if IS_CONTROL else 20000
WORKER_COUNT = 25
DATA = b"data"


def hold_written_files(path, barrier):
    os.mkdir(path)
    descriptors = [
        os.open(f"{path}/{index}", os.O_WRONLY | os.O_CREAT)
        for index in range(FILE_COUNT // WORKER_COUNT)
    ]
    barrier.wait()
    for descriptor in descriptors:
        os.write(descriptor, DATA)
    barrier.wait()
    signal.pause()


def is_running(pid):
    try:
        with open(f"/proc/{pid}/stat") as stat_file:
            return not stat_file.read().rpartition(") ")[2].startswith("Z")
    except OSError:
        return False


def run_scenario(directory):
    with open(directory + "/run/mount-0.pid") as pid_file:
        pid = int(pid_file.read())
    barrier = multiprocessing.Barrier(WORKER_COUNT + 1, timeout=90)
    workers = [
        multiprocessing.Process(
            target=hold_written_files, args=(f"{directory}/mnt/0/{index}", barrier)
        )
        for index in range(WORKER_COUNT)
    ]
    try:
        for worker in workers:
            worker.start()
        barrier.wait()
        barrier.wait()
        start_time = time.monotonic()
        os.kill(pid, signal.SIGTERM)
        while is_running(pid) and time.monotonic() - start_time < 70:
            time.sleep(0.1)
        duration = time.monotonic() - start_time
    finally:
        for worker in workers:
            worker.kill()
            worker.join()
    with open(directory + "/log/mount-0.log") as log:
        last_line = log.readlines()[-1].strip()
    empty_count = sum(
        entry.stat().st_size != len(DATA)
        for index in range(WORKER_COUNT)
        for entry in os.scandir(f"{directory}/mnt/1/{index}")
    )
    print(f"mount A exited after {duration:.1f} s, with the log line: {last_line}")
    print(f"files without their data on B: {empty_count} of {FILE_COUNT}")
    assert_correct(empty_count == 0)
    assert_correct(duration <= 50)


def run_case():
    with start_mounts("--size", "1G", mount_count=2) as (directory, *_):
        run_scenario(directory)


if __name__ == "__main__":
    run_and_exit(run_case)
