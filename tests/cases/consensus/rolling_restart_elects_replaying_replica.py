"""wait-healthy returns while a replica replays its log, so a rolling restart gives EIO."""

import os
import signal
import time

import harness
from case_calls import MutationProbe
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


SLICE_COUNT = 8192
# With one 60,000-byte attribute each, the log stays below the 64 MiB that start a snapshot.
ROUND_COUNT = 950
COPIES_PER_ROUND = 3


def write_long_log(mount_path):
    """Writes a log whose replay takes about 10 s, as docs/sizing.md reports for 9 million files."""
    with open(mount_path / "source", "w+b", 0) as source, open(
        mount_path / "copy", "wb", 0
    ) as copy:
        for index in range(SLICE_COUNT):
            os.pwrite(source.fileno(), b"x" * 4096, index * 8192)
        os.fsync(source.fileno())
        for _ in range(ROUND_COUNT):
            os.setxattr(source.fileno(), "user.padding", os.urandom(60000))
            for _ in range(COPIES_PER_ROUND):
                os.copy_file_range(source.fileno(), copy.fileno(), 1 << 30, 0, 0)


def get_applied_indexes(cluster):
    return {
        server["name"]: server.get("applied_index", 0)
        for server in cluster.get_status()["metadata_servers"]
    }


def run_case():
    """--control also waits until the restarted replica has applied its log."""
    with start_cluster(mounts=2, size="1G") as cluster:
        write_long_log(cluster.get_mount_path(0))
        end_index = max(get_applied_indexes(cluster).values())
        cluster.run_command("wait-healthy")
        probe = MutationProbe(cluster.get_mount_path(1))
        # The loop of docs/operations.md, "Restart every server".
        for name in cluster.get_names("metadata-"):
            cluster.kill(name, signal_number=signal.SIGTERM)
            cluster.start_process(name)
            cluster.run_command("wait-healthy")
            print(
                f"wait-healthy returned after the restart of {name}: "
                f"applied_index={get_applied_indexes(cluster)[name]} of {end_index}"
            )
            if IS_CONTROL:
                harness.wait_until(
                    lambda: get_applied_indexes(cluster)[name] >= end_index,
                    f"{name} applied its log",
                )
        time.sleep(1)
        probe.stop_calls()
        assert_correct(not probe.error_names)
        assert_correct(probe.max_seconds <= 3)


if __name__ == "__main__":
    run_and_exit(run_case)
