"""SIGTERM during a short loss of the majority drops mapped pages at once, and events does not list
the file.
"""

import ctypes
import os
import signal
import subprocess
import time

from c_library import LIBC
from case_calls import map_shared, read_file
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts


FILE_SIZE = 1 << 20
# Longer than the membership lease of 6 s, and far below the operation_timeout of 60 s.
OUTAGE_DURATION = 8


def signal_replicas(directory, signal_number):
    for index in range(3):
        os.kill(int(read_file(f"{directory}/run/metadata-{index}.pid")), signal_number)


def run_case():
    """The control sends SIGTERM after the outage."""
    with start_mounts("--size", "256M") as (directory, _, mount_b):
        config_flags = ["--config", directory + "/arenafs.toml"]
        mount_point = directory + "/own"
        os.mkdir(mount_point)
        subprocess.run(
            [ARENAFS, "keygen", *config_flags, "--mount", "own"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        daemon = subprocess.Popen(
            [ARENAFS, "mount", *config_flags, "--name", "own", mount_point],
            stderr=subprocess.DEVNULL,
        )
        try:
            deadline = time.monotonic() + 30
            while not os.path.ismount(mount_point) and time.monotonic() < deadline:
                time.sleep(0.05)
            descriptor = os.open(mount_point + "/frame", os.O_RDWR | os.O_CREAT)
            os.ftruncate(descriptor, FILE_SIZE)
            address = map_shared(descriptor, FILE_SIZE)
            os.close(descriptor)
            ctypes.memset(address, 7, FILE_SIZE)
            signal_replicas(directory, signal.SIGSTOP)
            time.sleep(OUTAGE_DURATION)
            if not IS_CONTROL:
                daemon.terminate()
                time.sleep(1)
            signal_replicas(directory, signal.SIGCONT)
            time.sleep(5)
            daemon.terminate()
            exit_code = daemon.wait(70)
            LIBC.munmap(address, FILE_SIZE)
        finally:
            daemon.kill()
            subprocess.run(["umount", "-l", mount_point], stderr=subprocess.DEVNULL)
        stored_count = read_file(mount_b + "/frame").count(7)
        events = subprocess.run(
            [ARENAFS, "events", *config_flags], check=True, capture_output=True, text=True
        ).stdout
    is_listed = "frame" in events
    print(
        f"exit code of the mount: {exit_code}; stored bytes on B: {stored_count} of {FILE_SIZE}; "
        f"events lists the file: {is_listed}"
    )
    assert_correct(stored_count == FILE_SIZE or (exit_code != 0 and is_listed))


if __name__ == "__main__":
    run_and_exit(run_case)
