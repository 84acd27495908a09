"""Three of 30 mounts that are silent together are fenced, because the threshold also counts the
scrubber.
"""

import errno
import os
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


MOUNT_COUNT = 30
PAUSED_NAMES = ["mount-0", "mount-1", "mount-2"]


def run_case():
    """--control stops the scrubber first."""
    with start_cluster(mounts=MOUNT_COUNT, size="4G") as cluster:
        if IS_CONTROL:
            cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        descriptor = os.open(cluster.get_mount_path(0) / "frame", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"data")
        cluster.pause(*PAUSED_NAMES)
        time.sleep(10)
        cluster.resume(*PAUSED_NAMES)
        time.sleep(2)
        close_result = "succeeded"
        try:
            os.close(descriptor)
        except OSError as error:
            close_result = f"failed with {errno.errorcode[error.errno]}"
        fence_count = cluster.get_status()["fence_count"]
        print(f"fence_count={fence_count}; close {close_result}")
        assert_correct(fence_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
