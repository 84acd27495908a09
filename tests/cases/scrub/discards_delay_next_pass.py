"""After a large deletion on a busy array, discards at 1/8 of the busy rate hold the pass open, and
no data is verified.
"""

import os
import threading
import time

from case_calls import write_file
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster


# 768 MiB take 192 s. In general the pass lasts 24 days * deleted bytes / stored bytes.
DELETED_SIZE = 0 if IS_CONTROL else 768 * MIB
TIMEOUT_SECONDS = 75


def write_continuously(path, is_stopped):
    with open(path, "wb", 0) as file:
        while not is_stopped.is_set():
            os.pwrite(file.fileno(), bytes(4 * KIB), 0)
            os.fsync(file.fileno())


def run_case():
    with start_cluster(mounts=1, size="8G", arena_size="32M") as cluster:
        write_file(cluster.get_mount_path(0) / "frame", os.urandom(MIB))
        extent = cluster.run_json_command("info", cluster.get_mount_path(0) / "frame")["extents"][0]
        write_file(cluster.get_mount_path(0) / "finished-show", bytes(DELETED_SIZE))
        cluster.run_command("scrub", "run", "--wait", check=False)

        is_stopped = threading.Event()
        writer = threading.Thread(
            target=write_continuously, args=[cluster.get_mount_path(0) / "log", is_stopped]
        )
        writer.start()
        try:
            os.unlink(cluster.get_mount_path(0) / "finished-show")
            time.sleep(3)
            cluster.run_command("scrub", "set", "--interval", "1", check=False)
            time.sleep(5)
            with open(cluster.get_lun_paths()[extent["lun_id"]], "r+b") as lun:
                os.pwrite(lun.fileno(), b"damage", extent["lun_offset"])
            start_time = time.monotonic()
            while time.monotonic() < start_time + TIMEOUT_SECONDS:
                status = cluster.run_json_command("scrub", "status", check=False)
                if status["finding_count"]:
                    break
                time.sleep(0.5)
        finally:
            is_stopped.set()
            writer.join()
        keys = [
            "finding_count",
            "state",
            "total_bytes",
            "pending_lun_ids",
            "is_check_pending",
            "remaining_seconds",
        ]
        print(
            f"{time.monotonic() - start_time:.0f} s after the damage:",
            *(f"{key}={status[key]}" for key in keys),
        )
    assert_correct(status["finding_count"] != 0)


if __name__ == "__main__":
    run_and_exit(run_case)
