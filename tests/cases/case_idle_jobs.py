"""A job of idle priority that gets no CPU inside the read of a local file."""

import contextlib
import multiprocessing
import os
import threading
import time
from pathlib import Path

from case_priorities import occupy_cpu
from case_setup import IS_CONTROL, MIB, TRIGGER_NOT_REACHED
from harness import wait_until

BUSY_PROCESS_COUNT = 32


def run_job(use_volume, local_path, cpu, started):
    if not IS_CONTROL:
        use_volume()
    buffer = bytearray(local_path.read_bytes())
    descriptor = os.open(local_path, os.O_RDONLY)
    started.set()
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while True:
        os.preadv(descriptor, [buffer], 0)


def wait_for_preemption(pid):
    try:
        wait_until(lambda: "filemap_" in Path(f"/proc/{pid}/stack").read_text(),
                   "the job was preempted", timeout=25)
    except AssertionError:
        raise SystemExit(TRIGGER_NOT_REACHED)


@contextlib.contextmanager
def start_job(cluster, use_volume):
    """Except in the control, the job first calls `use_volume`."""
    local_path = cluster.directory / "local"
    local_path.write_bytes(bytes(64 * MIB))
    started = multiprocessing.Event()
    with occupy_cpu(BUSY_PROCESS_COUNT) as cpu:
        job = multiprocessing.Process(target=run_job, args=(use_volume, local_path, cpu, started))
        job.start()
        try:
            assert started.wait(30)
            wait_for_preemption(job.pid)
            yield
        finally:
            os.sched_setaffinity(job.pid, os.sched_getaffinity(0))
            os.sched_setscheduler(job.pid, os.SCHED_OTHER, os.sched_param(0))
            job.kill()
            job.join()


def append_line(path):
    with open(path, "ab") as file:
        file.write(b"line\n")


def is_thread_blocked(thread: threading.Thread, timeout_seconds):
    """Starts `thread`. The caller joins it after the end of the job."""
    start_time = time.monotonic()
    thread.start()
    thread.join(timeout_seconds)
    print(f"is_blocked={thread.is_alive()} after {time.monotonic() - start_time:.1f} s")
    return thread.is_alive()
