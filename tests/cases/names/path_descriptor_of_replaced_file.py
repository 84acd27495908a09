"""Before Linux 6.18, an O_PATH descriptor on A gives ESTALE after B has replaced its file."""

import os
import time

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, run_and_exit, start_mounts


def run_case() -> bool:
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_mounts("--size", "64M") as (_, a, b):
        write_file(b + "/frame", b"old")
        write_file(b + "/next", b"new")
        # The control opens the file, which delays its reclaim.
        descriptor = os.open(a + "/frame", os.O_RDONLY if IS_CONTROL else os.O_PATH)
        try:
            os.rename(b + "/next", b + "/frame")
            time.sleep(4)
            outcome = try_call(os.fstat, descriptor)
        finally:
            os.close(descriptor)
    print(f"fstat: {outcome}")
    return outcome != "ok"


if __name__ == "__main__":
    run_and_exit(run_case)
