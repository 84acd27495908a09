"""A job of idle priority that has once loaded a file's last page blocks another mount's write to it
for as long as the job waits for a CPU, although it has closed the file and only reads a local one.

PageNotifier::wait_for_readers() has lost its timeout of 1 s, and is_preempted_outside_steps() takes
any "filemap_" frame for a read of this file. N95 names only a thread inside a read of that file's
pages. The control's job does not load the page.
"""

import contextlib
import mmap
import multiprocessing
import os
import threading
import time
from pathlib import Path

from case_priorities import occupy_cpu
from case_setup import (IS_CONTROL, MIB, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_cluster)
from harness import wait_until

BUSY_PROCESS_COUNT = 32
WRITE_TIMEOUT_SECONDS = 10


def run_job(log_path, local_path, cpu, started):
    if not IS_CONTROL:
        with open(log_path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
            assert data[-1] != 0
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


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        log_path, remote_path = (path / "log" for path in cluster.get_mount_paths())
        append_line(remote_path)
        local_path = cluster.directory / "local"
        local_path.write_bytes(bytes(64 * MIB))
        writer = threading.Thread(target=append_line, args=(remote_path,))
        # Another program keeps the file open.
        with (open(log_path, "rb"), occupy_cpu(BUSY_PROCESS_COUNT) as cpu,
              start_job(log_path, local_path, cpu) as pid):
            try:
                wait_until(lambda: is_preempted_in_read(pid), "the job was preempted", timeout=25)
            except AssertionError:
                raise SystemExit(TRIGGER_NOT_REACHED)
            start_time = time.monotonic()
            writer.start()
            writer.join(WRITE_TIMEOUT_SECONDS)
            is_blocked = writer.is_alive()
            print(f"is_blocked={is_blocked} after {time.monotonic() - start_time:.1f} s")
        writer.join()
    assert_correct(not is_blocked)


if __name__ == "__main__":
    run_and_exit(run_case)
