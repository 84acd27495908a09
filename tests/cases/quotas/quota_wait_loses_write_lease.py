"""A write that waits for a deleted file's quota does not hand over its write lease. While three
other mounts are paused, the lease is revoked, and the healthy mount drops the write.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

RECORD = b"A" * (64 * KIB)


def append_record(path, data):
    with open(path, "ab", 0) as file:
        file.write(data)


def run_case():
    """--control appends on B after the pause."""
    with start_cluster(mounts=5, size="1G") as cluster:
        a, b, *others = [path / "shot" for path in cluster.get_mount_paths()]
        a.mkdir()
        cluster.run_command("quota", "set", a, "--bytes", "4MiB")
        (a / "log").touch()
        (a / "cache").write_bytes(bytes(4 * MIB - KIB))
        for path in others:
            os.stat(path / "cache")
        with ThreadPoolExecutor() as executor:
            with cluster.pause_processes("mount-2", "mount-3", "mount-4"):
                (a / "cache").unlink()
                append = executor.submit(try_call, append_record, a / "log", RECORD)
                time.sleep(0.5)
                if not IS_CONTROL:
                    executor.submit(append_record, b / "log", b"B")
                time.sleep(9)
        if IS_CONTROL:
            append_record(b / "log", b"B")
        size = (b / "log").stat().st_size
        print(f"append on A: {append.result()}; size={size}; fences={cluster.get_fences()}")
        assert_correct(append.result() == "ok")
        assert_correct(size == len(RECORD) + 1)


if __name__ == "__main__":
    run_and_exit(run_case)
