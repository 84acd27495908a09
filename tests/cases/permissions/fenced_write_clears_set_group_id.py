"""A write or truncation through a fenced descriptor gives EIO, but clears set-group-ID.

The control makes neither call.
"""

import os
import stat

from c_library import LIBC
from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

MODE = 0o2666
FOREIGN_UID = 1000


def run_case():
    with start_cluster(mounts=2) as cluster:
        a, b = (path / "file" for path in cluster.get_mount_paths())
        a.touch()
        os.chown(a, 2000, 2000)
        a.chmod(MODE)
        descriptor = os.open(a, os.O_WRONLY)
        cluster.run_command("fence", "mount-0")
        cluster.wait_until_writable(0)
        os.seteuid(FOREIGN_UID)
        outcome = "none" if IS_CONTROL else (try_call(os.write, descriptor, b"x"),
                                             try_call(os.ftruncate, descriptor, 1))
        os.seteuid(0)
        LIBC.close(descriptor)
        mode = stat.S_IMODE(b.stat().st_mode)
    print(f"fenced calls: {outcome}; mode on B: {mode:o}; expected: {MODE:o}")
    assert_correct(mode == MODE)


if __name__ == "__main__":
    run_and_exit(run_case)
