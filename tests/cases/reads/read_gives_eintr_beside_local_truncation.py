"""After another mount has truncated a log, its sendfile, and before Linux 6.6 its read, give EINTR
without a signal while the log's writer truncates an unrelated file on a slow local disk (D1, D6).

PageCache::wait_for_stable_size() samples each earlier writer, and takes any "_inode_pages" frame
for a step on this file. begin_load() gives up after 30 attempts. The control's writer does not
truncate its local file.
"""

import ctypes
import multiprocessing
import os
import threading
from pathlib import Path

from c_library import LIBC
from case_faults import FaultyDisk
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from harness import wait_until

FUSE_SETATTR = 4
STALL_SECONDS = 15
KEPT_SIZE = 100


class StalledDisk(FaultyDisk):
    def __init__(self, path):
        self.resumed = threading.Event()
        super().__init__(path)

    def read_range(self, offset, length):
        self.resumed.wait(STALL_SECONDS)
        return super().read_range(offset, length)

    def execute_request(self, opcode, body):
        if opcode == FUSE_SETATTR:
            os.ftruncate(self.backing, 0)
        return super().execute_request(opcode, body)


def run_job(log_path, scratch_path, connection):
    log = os.open(log_path, os.O_WRONLY | os.O_CREAT)
    os.write(log, b"x" * 2 * KEPT_SIZE)
    os.fsync(log)
    scratch = os.open(scratch_path, os.O_RDWR)
    os.posix_fadvise(scratch, 0, os.fstat(scratch).st_size, os.POSIX_FADV_WILLNEED)
    connection.send("written")
    if not IS_CONTROL:
        os.ftruncate(scratch, 0)
    connection.recv()


def read_file_once(path):
    """Returns the length or the error. The functions of `os` repeat a call after EINTR."""
    with open(path, "rb") as file, open(os.memfd_create("copy"), "wb") as copy:
        if os.environ.get("ARENAFS_BASELINE_KERNEL"):
            length = LIBC.read(file.fileno(), ctypes.create_string_buffer(MIB), MIB)
        else:
            length = LIBC.sendfile(copy.fileno(), file.fileno(), None, MIB)
        return length if length >= 0 else os.strerror(ctypes.get_errno())


def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        log_path, remote_path = (path / "log" for path in cluster.get_mount_paths())
        scratch_path = cluster.directory / "scratch"
        scratch_path.write_bytes(bytes(8192))
        disk = StalledDisk(scratch_path)
        connection, job_connection = multiprocessing.Pipe()
        job = multiprocessing.Process(target=run_job, args=(log_path, scratch_path, job_connection))
        job.start()
        try:
            connection.recv()
            stack_path = Path(f"/proc/{job.pid}/stack")
            wait_until(lambda: IS_CONTROL or "_inode_pages" in stack_path.read_text(),
                       "the job waited for its local disk", timeout=STALL_SECONDS)
            os.truncate(remote_path, KEPT_SIZE)
            outcome = read_file_once(log_path)
        finally:
            disk.resumed.set()
            connection.send("exit")
            job.join()
            disk.unmount()
    print(f"the read returned {outcome}")
    assert_correct(outcome == KEPT_SIZE)


if __name__ == "__main__":
    run_and_exit(run_case)
