"""A killed leader is not replaced while the array is saturated, so every mount fails with EIO."""

import os
import signal
import subprocess
import sys
import time

import harness
from case_calls import MutationProbe
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


DISK_BYTES_PER_SECOND = 8 << 20
FILE_SIZE = 14 << 20
WRITER_COUNT = 24


def run_case():
    """--control keeps the leader. --follower kills a follower, which stops every commit."""
    with start_cluster(mounts=5, size="4G") as cluster:
        library_path = harness.BUILD_DIRECTORY / "libslow_disk.so"
        assert library_path.exists(), f"{library_path} is missing"
        block_names = cluster.get_names("block-")
        cluster.kill(*block_names, signal_number=signal.SIGTERM)
        for name in block_names:
            cluster.start_process(
                name,
                environment={
                    "LD_PRELOAD": str(library_path),
                    "ARENAFS_DISK_MODE": "direct",
                    "ARENAFS_DISK_BYTES_PER_SECOND": str(DISK_BYTES_PER_SECOND),
                },
            )
        cluster.start()
        source_path = cluster.directory / "frame"
        source_path.write_bytes(os.urandom(FILE_SIZE))
        leader = cluster.get_leader()
        follower = next(name for name in cluster.get_names("metadata-") if name != leader)

        # Mount 4 writes no file data.
        probe = MutationProbe(cluster.get_mount_path(4))
        writers = [
            cluster.start_child(
                "cp",
                source_path,
                cluster.get_mount_path(index % 4) / f"frame-{index}",
                stderr=subprocess.DEVNULL,
            )
            for index in range(WRITER_COUNT)
        ]
        time.sleep(3)
        if not IS_CONTROL:
            cluster.kill(follower if "--follower" in sys.argv else leader)
            kill_time = time.monotonic()
            cluster.get_leader()
            print(f"a leader answered {time.monotonic() - kill_time:.1f} s after the kill")
        failed_count = sum(writer.wait(90) != 0 for writer in writers)
        probe.stop_calls()
        print(f"{failed_count} of {WRITER_COUNT} cp processes failed")
        assert_correct(failed_count == 0)
        assert_correct(not probe.error_names)
        assert_correct(probe.max_seconds <= 12)


if __name__ == "__main__":
    run_and_exit(run_case)
