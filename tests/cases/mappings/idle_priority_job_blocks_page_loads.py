"""A job of idle priority that has once set a file's time blocks every page load of that file on its
mount after another mount's append, for as long as the job waits for a CPU in a local read (D6, D1).

PageCache::wait_for_stable_size() waits for the caller of the last SETATTR until operation_timeout,
and is_preempted_outside_steps() takes any "filemap_" frame for a step on this file. Nobody has the
file open meanwhile. The control's job does not set the time.
"""

import contextlib
import multiprocessing
import os
import threading
import time
from pathlib import Path

from case_calls import read_by_sendfile
from case_priorities import occupy_cpu
from case_setup import (IS_CONTROL, MIB, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_cluster)
from harness import wait_until

BUSY_PROCESS_COUNT = 32
READ_TIMEOUT_SECONDS = 15


def run_job(log_path, local_path, cpu, started):
    if not IS_CONTROL:
        os.utime(log_path)
    buffer = bytearray(local_path.read_bytes())
    descriptor = os.open(local_path, os.O_RDONLY)
    started.set()
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        os.preadv(descriptor, [buffer], 0)


def is_preempted_in_read(pid):
    return "filemap_" in Path(f"/proc/{pid}/stack").read_text()


@contextlib.contextmanager
def start_job(*arguments):
    started = multiprocessing.Event()
    job = multiprocessing.Process(target=run_job, args=(*arguments, started))
    job.start()
    try:
        assert started.wait(30)
        yield job.pid
    finally:
        os.sched_setaffinity(job.pid, os.sched_getaffinity(0))
        os.sched_setscheduler(job.pid, os.SCHED_OTHER, os.sched_param(0))
        job.kill()
        job.join()


def append_line(path):
    with open(path, "ab") as file:
        file.write(b"line\n")


def load_file(path):
    with open(path, "rb") as file:
        print(f"sendfile returned {read_by_sendfile(file.fileno())}")


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        log_path, remote_path = (path / "log" for path in cluster.get_mount_paths())
        append_line(remote_path)
        local_path = cluster.directory / "local"
        local_path.write_bytes(bytes(64 * MIB))
        reader = threading.Thread(target=load_file, args=(log_path,))
        with occupy_cpu(BUSY_PROCESS_COUNT) as cpu, start_job(log_path, local_path, cpu) as pid:
            try:
                wait_until(lambda: is_preempted_in_read(pid), "the job was preempted", timeout=25)
            except AssertionError:
                raise SystemExit(TRIGGER_NOT_REACHED)
            append_line(remote_path)
            start_time = time.monotonic()
            reader.start()
            reader.join(READ_TIMEOUT_SECONDS)
            is_blocked = reader.is_alive()
            print(f"is_blocked={is_blocked} after {time.monotonic() - start_time:.1f} s")
        reader.join()
    assert_correct(not is_blocked)


if __name__ == "__main__":
    run_and_exit(run_case)
