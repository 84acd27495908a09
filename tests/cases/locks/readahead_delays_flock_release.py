"""Readahead from a dead block server keeps an unrelated flock after its holder exits."""

import contextlib
import fcntl
import multiprocessing
import os
import signal
import subprocess
import time

from case_calls import write_file
from case_setup import ARENAFS, IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts


def send_signal(directory, name, signal_number):
    with open(f"{directory}/run/{name}.pid") as file:
        os.kill(int(file.read()), signal_number)


TIMEOUT = int(os.environ.get("TIMEOUT", 15))


def prefetch_file(path):
    descriptor = os.open(path, os.O_RDONLY)
    for offset in range(0, os.fstat(descriptor).st_size, MIB // 8):
        os.posix_fadvise(descriptor, offset, MIB // 8, os.POSIX_FADV_WILLNEED)
    signal.pause()


def acquire_lock(path):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)


@contextlib.contextmanager
def kill_block_server(directory):
    """Restarts the server before the cluster stops, which would otherwise hang (N35)."""
    send_signal(directory, "block-1", signal.SIGKILL)
    try:
        yield
    finally:
        subprocess.run([ARENAFS, "cluster", "up", directory], stdout=subprocess.DEVNULL)
        for process in multiprocessing.active_children():
            process.kill()
            process.join()


def run_case():
    """The control kills the same block server, and leaves out the prefetch."""
    with start_mounts("--size", "1G", "--paths", "1") as (
        directory,
        mount_a,
        mount_b,
    ), contextlib.ExitStack() as stack:
        write_file(mount_b + "/texture", b"t" * 128 * MIB)
        stack.enter_context(kill_block_server(directory))
        write_file(mount_b + "/job.lock", b"")
        prefetcher = multiprocessing.Process(target=prefetch_file, args=(mount_a + "/texture",))
        if not IS_CONTROL:
            prefetcher.start()
        time.sleep(2)
        subprocess.run(["flock", mount_a + "/job.lock", "true"], check=True, timeout=10)
        waiter = multiprocessing.Process(target=acquire_lock, args=(mount_b + "/job.lock",))
        start_time = time.monotonic()
        waiter.start()
        waiter.join(TIMEOUT)
        has_blocked = waiter.is_alive()
        assert has_blocked or waiter.exitcode == 0
        print(
            f"flock on B is {'blocked' if has_blocked else 'granted'} "
            f"{time.monotonic() - start_time:.1f} s after its holder on A exited"
        )
    assert_correct(not has_blocked)


if __name__ == "__main__":
    run_and_exit(run_case)
