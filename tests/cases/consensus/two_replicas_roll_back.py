"""Two of three replicas return to a copy of their directories, and a file whose close succeeded
disappears (P1).
"""

import os
import shutil
import signal
import time

from case_calls import list_unreadable_files
from case_setup import IS_CONTROL, BugReproduced, run_and_exit, run_and_print, start_cluster


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        a, b = cluster.get_mount_paths()
        names = cluster.get_names("metadata-")
        (a / "first").write_bytes(b"first")
        for attempt_index in range(3 if IS_CONTROL else 10):
            time.sleep(1.5)
            # This mutation refreshes the watermark. The next refresh is 100 ms later.
            os.utime(a / "first")
            for name in names[:2]:
                shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.copy")
            frame_name = f"frame-{attempt_index}"
            (a / frame_name).write_bytes(b"confirmed")
            time.sleep(1 if IS_CONTROL else 0)
            cluster.kill(*names)
            for name in names[:2]:
                shutil.rmtree(cluster.directory / name)
                (cluster.directory / f"{name}.copy").rename(cluster.directory / name)
                cluster.start_process(name)
            # The intact replica takes 3 s longer to boot.
            time.sleep(3)
            cluster.start_process(names[2])
            cluster.wait_until_writable(0)
            cluster.wait_until_writable(1)
            failures = list_unreadable_files(b, {frame_name: b"confirmed"})
            print(f"attempt {attempt_index}: lost files: {failures}")
            if failures:
                run_and_print(cluster, "wait-healthy", "--timeout", "10s")
                run_and_print(cluster, "fsck")
                print("events:", [event["kind"] for event in cluster.get_events()])
                raise BugReproduced
            cluster.run_command("wait-healthy")


if __name__ == "__main__":
    run_and_exit(run_case)
