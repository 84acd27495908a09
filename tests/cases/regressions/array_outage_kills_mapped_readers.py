"""A program that runs from the volume gets SIGBUS in a long outage of the whole array, although its
pages were resident. The control leaves the block servers running.
"""

import shutil
import time

from case_setup import IS_CONTROL, run_and_exit, start_cluster

OUTAGE_SECONDS = 15


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        cluster.set_timers(operation_timeout="3s")
        path = shutil.copy("/bin/dash", cluster.get_mount_path(0) / "dash")
        process = cluster.start_child(path, "-c", "while :; do sleep 0.1; done")
        time.sleep(1)
        names = [] if IS_CONTROL else cluster.get_names("block-")
        cluster.pause(*names)
        time.sleep(OUTAGE_SECONDS)
        cluster.resume(*names)
        exit_code = process.poll()
        print(f"exit_code={exit_code}")
        return exit_code is not None


if __name__ == "__main__":
    run_and_exit(run_case)
