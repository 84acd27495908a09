"""With the daemon in its own PID namespace, a local rename breaks getcwd, and rmdir marks a live
directory as removed.
"""

import contextlib
import ctypes
import multiprocessing
import os
import signal
import subprocess
import time

from case_setup import ARENAFS, IS_CONTROL, run_and_exit, start_mounts


ROUND_COUNT = 200
BACKGROUND_PROCESS_COUNT = 2
AT_FDCWD = -100
RENAME_EXCHANGE = 2


def wait_until(predicate):
    deadline = time.monotonic() + 30
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError("the mount did not change its state within 30 s")
        time.sleep(0.1)


@contextlib.contextmanager
def restart_mount(directory, mount):
    """Replaces the daemon of mount-0 with one in a new PID namespace, or with --control in this
    one.
    """
    with open(directory + "/run/mount-0.pid") as file:
        os.kill(int(file.read().split()[0]), signal.SIGTERM)
    wait_until(lambda: mount not in open("/proc/self/mountinfo").read())
    time.sleep(1)
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    command = [
        *prefix,
        ARENAFS,
        "mount",
        "--config",
        directory + "/arenafs.toml",
        "--name",
        "mount-0",
        mount,
    ]
    daemon = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        wait_until(lambda: os.path.ismount(mount))
        yield
    finally:
        os.chdir("/")
        subprocess.run(["umount", "--lazy", mount])
        with contextlib.suppress(subprocess.TimeoutExpired):
            daemon.wait(10)
        daemon.kill()


@contextlib.contextmanager
def run_in_background(function, argument, count):
    processes = [multiprocessing.Process(target=function, args=(argument,)) for _ in range(count)]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.join()


def look_up_forever(mount):
    while True:
        os.path.exists(mount + "/textures/wood/diffuse")


def count_lost_working_directories(mount):
    """Renames the working directory through its own mount, and then visits the new path."""
    lost_count = 0
    for index in range(ROUND_COUNT):
        os.mkdir(f"{mount}/old{index}")
        os.chdir(f"{mount}/old{index}")
        os.rename(f"{mount}/old{index}", f"{mount}/new{index}")
        os.stat(f"{mount}/new{index}")
        try:
            os.getcwd()
        except FileNotFoundError:
            lost_count += 1
    return lost_count


def exchange_forever(root):
    libc = ctypes.CDLL(None)
    while True:
        libc.renameat2(
            AT_FDCWD, f"{root}/left".encode(), AT_FDCWD, f"{root}/right".encode(), RENAME_EXCHANGE
        )


def count_dead_directories(a, b):
    """Removes `left` on A while B exchanges it with `right`, and then creates a file in the
    survivor.
    """
    dead_count = 0
    for index in range(ROUND_COUNT // 4):
        for name in ("", "/left", "/right"):
            os.mkdir(f"{b}/pair{index}{name}")
        descriptor = os.open(f"{a}/pair{index}/left", os.O_DIRECTORY)
        with run_in_background(exchange_forever, f"{b}/pair{index}", 1):
            time.sleep(0.02)
            with contextlib.suppress(OSError):
                os.rmdir(f"{a}/pair{index}/left")
        if os.fstat(descriptor).st_nlink > 0:
            try:
                os.mknod("file", dir_fd=descriptor)
            except FileNotFoundError:
                dead_count += 1
        os.close(descriptor)
    return dead_count


def check_renames():
    with start_mounts("--size", "256M") as (directory, a, b), restart_mount(directory, a):
        os.makedirs(a + "/textures/wood")
        with run_in_background(look_up_forever, a, BACKGROUND_PROCESS_COUNT):
            lost_count = count_lost_working_directories(a)
            dead_count = count_dead_directories(a, b)
    print(f"getcwd gave ENOENT after a rename on the same mount: {lost_count} of {ROUND_COUNT}")
    print(f"existing directories in which a create gave ENOENT: {dead_count} of {ROUND_COUNT // 4}")
    return lost_count + dead_count > 0


if __name__ == "__main__":
    run_and_exit(check_renames)
