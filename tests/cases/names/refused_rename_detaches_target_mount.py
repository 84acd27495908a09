"""A RENAME_NOREPLACE on A that fails with EEXIST unmounts the bind mount on its target, if B
changes the timestamps of the source meanwhile.
"""

import ctypes
import errno
import os
import subprocess
import time

from c_library import LIBC
from case_calls import MutationProbe, read_file, write_file
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

AT_FDCWD = -100
RENAME_NOREPLACE = 1


def check_mount() -> None:
    with start_mounts("--size", "256M") as (directory, a, b):
        source, target = a + "/source", a + "/target"
        for path in source, target, a + "/other":
            write_file(path, b"shared")
        write_file(directory + "/override", b"local")
        subprocess.run(["mount", "--bind", directory + "/override", target], check=True)
        # With --control, B changes another file.
        probes = [MutationProbe(b + ("/other" if IS_CONTROL else "/source")) for _ in range(4)]
        try:
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline and read_file(target) == b"local":
                result = LIBC.renameat2(AT_FDCWD, os.fsencode(source), AT_FDCWD,
                                        os.fsencode(target), RENAME_NOREPLACE)
                assert (result, ctypes.get_errno()) == (-1, errno.EEXIST)
            contents = read_file(target)
        finally:
            for probe in probes:
                probe.stop_calls()
            subprocess.run(["umount", target], stderr=subprocess.DEVNULL)
    print(f"contents of the target: {contents}, expected b'local'")
    assert_correct(contents == b"local")


if __name__ == "__main__":
    run_and_exit(check_mount)
