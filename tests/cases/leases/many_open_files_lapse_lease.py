"""Writes of 100 bytes to 40,000 open files block a mount until its lease lapses and calls give EIO,
with no fault.
"""

import json
import multiprocessing
import os
import subprocess
import time

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts
from harness import wait_until

IS_CPU_HEAVY = True


WORKER_COUNT = 400
FILES_PER_WORKER = 100
WRITES_PER_FILE = 3
RECORD = b"x" * 100


def write_files(path, barrier, results):
    """Reports the number of bytes that write accepted, the number of failed calls, and the longest
    write.
    """
    os.mkdir(path)
    descriptors = [
        os.open(f"{path}/{index}", os.O_WRONLY | os.O_CREAT) for index in range(FILES_PER_WORKER)
    ]
    barrier.wait()
    accepted_bytes, error_count, max_duration = 0, 0, 0
    for descriptor in descriptors * WRITES_PER_FILE:
        start_time = time.monotonic()
        try:
            accepted_bytes += os.write(descriptor, RECORD)
        except OSError:
            error_count += 1
        max_duration = max(max_duration, time.monotonic() - start_time)
        if error_count > 0:
            break
    for descriptor in descriptors:
        try:
            os.close(descriptor)
        except OSError:
            error_count += 1
    results.put((accepted_bytes, error_count, max_duration))


def read_cpu_seconds(directory):
    with open(directory + "/run/mount-0.pid") as pid_file, open(
        f"/proc/{int(pid_file.read())}/stat"
    ) as stat_file:
        return int(stat_file.read().rpartition(") ")[2].split()[11]) / os.sysconf("SC_CLK_TCK")


def run_json_command(directory, *arguments):
    return json.loads(
        subprocess.check_output(
            [ARENAFS, *arguments, "--json", "--config", directory + "/arenafs.toml"]
        )
    )


def run_scenario(directory):
    barrier = multiprocessing.Barrier(WORKER_COUNT + 1)
    results = multiprocessing.Queue()
    workers = [
        multiprocessing.Process(
            target=write_files, args=(f"{directory}/mnt/0/{index}", barrier, results), daemon=True
        )
        for index in range(WORKER_COUNT)
    ]
    for worker in workers:
        worker.start()
    wait_until(lambda: barrier.n_waiting == WORKER_COUNT, "the workers had opened their files")
    barrier.wait()
    start_time, initial_cpu_seconds = time.monotonic(), read_cpu_seconds(directory)
    wait_until(lambda: results.qsize() == WORKER_COUNT, "the workers had closed their files")
    accepted_sizes, error_counts, durations = zip(*(results.get() for _ in workers))
    for worker in workers:
        worker.join()
    print(
        f"the writes took {time.monotonic() - start_time:.1f} s, and mount A "
        f"{read_cpu_seconds(directory) - initial_cpu_seconds:.1f} s of user CPU time; "
        f"longest write: {max(durations):.1f} s"
    )
    time.sleep(2)
    fence_count = run_json_command(directory, "status")["fence_count"]
    stored_bytes = run_json_command(directory, "du", "/")[0]["used_bytes"]
    print(
        f"failed calls: {sum(error_counts)}; fences: {fence_count}; "
        f"accepted bytes: {sum(accepted_sizes)}; stored bytes: {stored_bytes}"
    )
    assert_correct(sum(error_counts) == 0)
    assert_correct(fence_count == 0)


def run_case():
    with start_mounts(
        "--size", "2G", mount_count=2, memory_limit="8GiB" if IS_CONTROL else None
    ) as (directory, *_):
        run_scenario(directory)


if __name__ == "__main__":
    run_and_exit(run_case)
