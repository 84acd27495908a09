"""A pause of 1.9 s of mount B makes every mutation of a busy mount A wait 60 s and fail with EIO.
"""

import multiprocessing
import os
import signal
import threading
import time

from case_setup import IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit, start_mounts

IS_EXCLUSIVE = True


WORKER_COUNT = 48
PAUSE_SECONDS = 1.9
MAX_ROUND_COUNT = 8
# kMaxRetryRecordsPerMember. Mount A must complete this many mutations while one mutation is
# pending.
RETRY_RECORD_LIMIT = 16384


def update_timestamps(path, index, is_stopped, call_counts, results):
    """Calls futimens on a private file until `is_stopped` or an error. Reports the longest call and
    the errno.
    """
    descriptor = os.open(path, os.O_RDONLY | os.O_CREAT)
    max_duration, error_number = 0, 0
    while not is_stopped.value and error_number == 0:
        start_time = time.monotonic()
        try:
            os.utime(descriptor)
            call_counts[index] += 1
        except OSError as error:
            error_number = error.errno
        max_duration = max(max_duration, time.monotonic() - start_time)
    results.put((max_duration, error_number))


def truncate_leased_file(directory, name, call_counts):
    """Truncates on A a file whose write lease B holds. Returns the number of calls that A completed
    meanwhile.
    """
    with open(directory + "/run/mount-1.pid") as pid_file:
        pid = int(pid_file.read())
    descriptor = os.open(f"{directory}/mnt/1/{name}", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"x")
    resumption = threading.Timer(PAUSE_SECONDS, os.kill, (pid, signal.SIGCONT))
    if not IS_CONTROL:
        os.kill(pid, signal.SIGSTOP)
    resumption.start()
    initial_count = sum(call_counts)
    os.truncate(f"{directory}/mnt/0/{name}", 0)
    overlapping_count = sum(call_counts) - initial_count
    resumption.join()
    os.close(descriptor)
    return overlapping_count


def run_scenario(directory):
    is_stopped = multiprocessing.RawValue("i", 0)
    call_counts = multiprocessing.RawArray("l", WORKER_COUNT)
    results = multiprocessing.Queue()
    workers = [
        multiprocessing.Process(
            target=update_timestamps,
            daemon=True,
            args=(f"{directory}/mnt/0/own-{index}", index, is_stopped, call_counts, results),
        )
        for index in range(WORKER_COUNT)
    ]
    for worker in workers:
        worker.start()
    time.sleep(2)
    reached_limit = False
    for round_index in range(MAX_ROUND_COUNT):
        overlapping_count = truncate_leased_file(directory, f"shared-{round_index}", call_counts)
        reached_limit |= overlapping_count >= RETRY_RECORD_LIMIT
        time.sleep(0.5)
        initial_count = sum(call_counts)
        time.sleep(1)
        rate = sum(call_counts) - initial_count
        print(
            (
                f"round {round_index}: {overlapping_count} calls during the truncate, then"
                f" {rate} calls/s"
            ),
            flush=True,
        )
        if rate == 0:
            break
    is_stopped.value = 1
    outcomes = [results.get(timeout=80) for _ in workers]
    for worker in workers:
        worker.join()
    failure_count = sum(error_number != 0 for _, error_number in outcomes)
    max_duration = max(outcomes)[0]
    print(
        f"failed workers: {failure_count} of {WORKER_COUNT}; errno:"
        f" {sorted({number for _, number in outcomes})}; longest futimens: {max_duration:.1f} s"
    )
    assert_correct(failure_count == 0)
    assert_correct(max_duration <= 10)
    if not reached_limit and not IS_CONTROL:
        # No failure, because it depends on the machine's speed. sigterm_with_many_open_files
        # reaches the limit at any speed.
        print(f"mount A never completed {RETRY_RECORD_LIMIT} calls in {PAUSE_SECONDS} s")
        raise SystemExit(TRIGGER_NOT_REACHED)


def run_case():
    with start_mounts("--size", "256M", mount_count=2) as (directory, *_):
        run_scenario(directory)


if __name__ == "__main__":
    run_and_exit(run_case)
