"""A read of data that was just overwritten fails, because the replaced data is damaged."""

import os

from case_calls import write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


SIZE = 128 << 10


def damage_data(directory, marker):
    for name in os.listdir(directory + "/luns"):
        with open(f"{directory}/luns/{name}", "r+b") as file:
            offset = file.read().find(marker)
            if offset >= 0:
                file.seek(offset)
                file.write(b"damage")
                return
    raise RuntimeError("no LUN contains the marker")


def run_case():
    """The control commits the overwrite with fsync before the read."""
    with start_mounts("--size", "128M") as (directory, mount_a, _):
        old_data = os.urandom(SIZE)
        write_file(mount_a + "/frame", old_data)
        damage_data(directory, old_data[:64])
        descriptor = os.open(mount_a + "/frame", os.O_RDWR)
        os.write(descriptor, b"n" * SIZE)
        if IS_CONTROL:
            os.fsync(descriptor)
        try:
            result = "correct" if os.pread(descriptor, SIZE, 0) == b"n" * SIZE else "wrong"
        except OSError as error:
            result = error.strerror
        os.close(descriptor)
    print("read of the new data:", result)
    assert_correct(result == "correct")


if __name__ == "__main__":
    run_and_exit(run_case)
