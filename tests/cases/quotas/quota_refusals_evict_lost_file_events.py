"""One user's quota refusals remove a fence and the path of its lost file from `events` within
seconds.
"""

import contextlib
import multiprocessing
import os
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from harness import wait_until


def write_until_refused(path, attempt_count):
    for _ in range(attempt_count):
        with contextlib.suppress(OSError):
            path.write_bytes(b"x")


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        a, b = cluster.get_mount_paths()
        (b / "limited").mkdir()
        cluster.run_command("quota", "set", "/limited", "--bytes", 0)
        descriptor = os.open(a / "frame", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"data")
        cluster.kill("mount-0")
        with contextlib.suppress(OSError):
            os.close(descriptor)
        cluster.run_command("fence", "mount-0")

        def list_fence_events():
            return [
                (event["kind"], event.get("path"))
                for event in cluster.get_events()
                if event["member"] == "mount-0"
            ]

        wait_until(lambda: len(list_fence_events()) == 2, "the fence and the file were listed", 20)
        print("before:", list_fence_events())
        start_time = time.monotonic()
        with multiprocessing.Pool(8) as pool:
            pool.starmap(
                write_until_refused,
                [(b / f"limited/{index}", 5 if IS_CONTROL else 520) for index in range(8)],
            )
        time.sleep(1)
        print(
            f"after {time.monotonic() - start_time:.0f} s of refused writes:", list_fence_events()
        )
        assert_correct(len(list_fence_events()) >= 2)


if __name__ == "__main__":
    run_and_exit(run_case)
