"""After a fence, a writable descriptor still changes the mode, times and extended attributes of a
file that another mount has rewritten.
"""

import os
import subprocess
import time

from case_calls import try_call
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts


def run_case():
    with start_mounts("--size", "256M") as (directory, a, b):
        descriptor = os.open(a + "/frame", os.O_WRONLY | os.O_CREAT, 0o644)
        if not IS_CONTROL:
            subprocess.run(
                [ARENAFS, "fence", "mount-0", "--config", directory + "/arenafs.toml"],
                check=True,
                stdout=subprocess.DEVNULL,
            )
        with open(b + "/frame", "wb") as file:
            file.write(b"from B")
        os.setxattr(b + "/frame", "user.writer", b"B")
        time.sleep(1)
        results = {
            "fchmod": try_call(os.fchmod, descriptor, 0o400),
            "futimens": try_call(os.utime, descriptor, (1, 1)),
            "fsetxattr": try_call(os.setxattr, descriptor, "user.writer", b"A"),
        }
        close_result = try_call(os.close, descriptor)
        status = os.stat(b + "/frame")
        print(
            f"{results}; close: {close_result}; B sees mode={status.st_mode:o} "
            f"mtime={status.st_mtime:.0f} writer={os.getxattr(b + '/frame', 'user.writer')}"
        )
    # A failed close shows that the descriptor belongs to the fenced generation.
    assert_correct(close_result == "ok" or "ok" not in results.values())


if __name__ == "__main__":
    run_and_exit(run_case)
