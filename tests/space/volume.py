"""Measures and fills the volume of a running cluster."""

import errno
import os
import random
import subprocess

from harness import wait_until

KIB = 1024
MIB = 1024 * KIB


def get_capacity(mount_path):
    status = os.statvfs(mount_path)
    return status.f_blocks * status.f_frsize


def get_used_bytes(mount_path):
    status = os.statvfs(mount_path)
    return (status.f_blocks - status.f_bfree) * status.f_frsize


def wait_for_used_bytes(mount_path, max_used_bytes):
    try:
        wait_until(lambda: get_used_bytes(mount_path) <= max_used_bytes,
                   f"at most {max_used_bytes} bytes were in use")
    finally:
        print(f"used_bytes={get_used_bytes(mount_path)} max_used_bytes={max_used_bytes}")


def generate_contents(seed, size):
    """Returns bytes with a period of 1,009, which is fast and coprime to every block size."""
    return (random.Random(seed).randbytes(1009) * (size // 1009 + 1))[:size]


def try_write_file(path, size):
    """Writes generate_contents(path.name, size). Returns False after ENOSPC."""
    try:
        path.write_bytes(generate_contents(path.name, size))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return False
    return True


def punch_hole(path, offset, length):
    subprocess.run(["fallocate", "--punch-hole", f"--offset={offset}", f"--length={length}", path],
                   check=True)
