"""Many concurrent copies of a file with 8,192 slices block the leader until every lease lapses."""

import errno
import os
import signal
import threading
import time

from case_calls import MutationProbe
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

IS_CPU_HEAVY = True


COPYING_MOUNT_COUNT = 24
THREADS_PER_MOUNT = 64
SLICE_COUNT = 8192
DURATION_SECONDS = 15


def run_case():
    """--control copies a contiguous file of the same size. The replicas need about 4 GiB."""
    threading.stack_size(256 << 10)
    with start_cluster(mounts=COPYING_MOUNT_COUNT + 1, size="4G") as cluster:
        cluster.kill("scrubber-0", signal_number=signal.SIGTERM)
        *copying_paths, other_path = cluster.get_mount_paths()
        # A sparse file has the slice count of a contiguous file of 128 GiB.
        with open(other_path / "source", "wb", 0) as source:
            for index in range(SLICE_COUNT):
                os.pwrite(source.fileno(), b"x" * (8192 if IS_CONTROL else 4096), index * 8192)
        barrier = threading.Barrier(COPYING_MOUNT_COUNT * THREADS_PER_MOUNT)
        error_names = []

        def copy_repeatedly(mount_path, index):
            try:
                with (
                    open(mount_path / "source", "rb", 0) as source,
                    open(mount_path / f"copy-{mount_path.name}-{index}", "wb", 0) as copy,
                ):
                    barrier.wait(60)
                    end_time = time.monotonic() + DURATION_SECONDS
                    while time.monotonic() < end_time:
                        os.copy_file_range(source.fileno(), copy.fileno(), 1 << 30, 0, 0)
                        time.sleep(0.2)
            except OSError as error:
                error_names.append(errno.errorcode[error.errno])

        probe = MutationProbe(other_path)
        threads = [
            threading.Thread(target=copy_repeatedly, args=[path, index], daemon=True)
            for path in copying_paths
            for index in range(THREADS_PER_MOUNT)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        probe.stop_calls()
        election_count = (
            sum(
                cluster.read_log(name).count("leading term=")
                for name in cluster.get_names("metadata-")
            )
            - 1
        )
        print(
            f"{len(error_names)} of {len(threads)} threads failed with {sorted(set(error_names))}; "
            f"election_count={election_count}"
        )
        assert_correct(not error_names)
        assert_correct(not probe.error_names)
        assert_correct(election_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
