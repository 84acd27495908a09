"""Each separate pause of a block server doubles an open file's failover time, from 3 s up to EIO.
"""

import contextlib
import os
import signal
import sys
import time

from case_setup import IS_CONTROL, MIB, BugReproduced, assert_correct, run_and_exit, start_cluster


# With --long, the sixth pause makes write fail, after about 3 minutes. --control reopens the file
# between pauses.
PAUSE_COUNT = 7 if "--long" in sys.argv else 4
MAX_STALL_SECONDS = 10


def write_data(descriptor):
    """Overwrites more than a mount buffers, and returns the duration of the slowest write."""
    durations = []
    for index in range(128):
        start_time = time.monotonic()
        os.pwrite(descriptor, bytes(MIB), index % 16 * MIB)
        durations.append(time.monotonic() - start_time)
    return max(durations)


def run_case():
    with start_cluster(mounts=1, size="64G") as cluster:
        path = cluster.get_mount_path(0) / "recording"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        stalls = []
        try:
            for index in range(PAUSE_COUNT):
                # Both servers are healthy, and all data is committed.
                write_data(descriptor)
                time.sleep(2)
                if IS_CONTROL:
                    os.close(descriptor)
                    descriptor = os.open(path, os.O_WRONLY)
                name = f"block-{index % 2}"
                os.kill(cluster.get_pid(name), signal.SIGSTOP)
                try:
                    stalls.append(write_data(descriptor))
                finally:
                    os.kill(cluster.get_pid(name), signal.SIGCONT)
                print(
                    f"pause {index + 1} ({name}): the slowest write took {stalls[-1]:.1f} s",
                    flush=True,
                )
                time.sleep(1)
        except OSError as error:
            print(f"pause {len(stalls) + 1}: write failed: {error.strerror}")
            raise BugReproduced
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)
    assert_correct(max(stalls) <= MAX_STALL_SECONDS)


if __name__ == "__main__":
    run_and_exit(run_case)
