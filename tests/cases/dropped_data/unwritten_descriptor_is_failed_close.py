"""After a fence, `events` lists an intact file as a failed close although its descriptor never
wrote.
"""

import os
import time

from c_library import LIBC
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        (b / "frame").write_bytes(b"data")
        descriptor = os.open(a / "frame", os.O_RDONLY if IS_CONTROL else os.O_RDWR)
        cluster.run_command("fence", "mount-0")
        time.sleep(3)
        cluster.wait_until_writable(0)
        result = LIBC.close(descriptor)
        time.sleep(1)
        paths = [event["path"] for event in cluster.get_events() if event["kind"] == "failed_close"]
        print(
            f"close returned {result}; failed closes: {paths}; contents:"
            f" {(b / 'frame').read_bytes()}"
        )
        assert_correct(not paths)


if __name__ == "__main__":
    run_and_exit(run_case)
