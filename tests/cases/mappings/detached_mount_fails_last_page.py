"""After a lazy unmount, a mapping gets SIGBUS below the end of a file that B has truncated."""

import ctypes
import os
import subprocess

from c_library import LIBC
from case_calls import map_shared, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_mounts

FILE_SIZE = 64 * KIB


def run_case() -> None:
    with start_mounts("--size", "256M") as (_, a, b):
        write_file(a + "/table", b"x" * FILE_SIZE)
        descriptor = os.open(a + "/table", os.O_RDWR)
        address = map_shared(descriptor, FILE_SIZE)
        os.close(descriptor)
        if not IS_CONTROL:
            subprocess.run(["umount", "--lazy", a], check=True)
        os.truncate(b + "/table", 100)
        reader_pid = os.fork()
        if reader_pid == 0:
            os._exit(ctypes.string_at(address, 100) != b"x" * 100)
        exit_code = os.waitstatus_to_exitcode(os.waitpid(reader_pid, 0)[1])
        LIBC.munmap(address, FILE_SIZE)
    print(f"exit code of the reader (-7 for SIGBUS): {exit_code}")
    assert_correct(exit_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
