"""A mount that has left a slow block server does not use it when only that one has space (FC5,
FC1).

Its writes wait for the end of the avoidance period, which grows from 15 s to 2 minutes, and give
EIO after operation_timeout. That is 10 s here, so that the first period suffices.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from case_storage_loss import wait_for_preferred_owners

FILE_COUNT = 40
DATA = os.urandom(4 * MIB)
# Keeps operation_timeout at 60 s, and fills the fast server in the fourth avoidance period.
HAS_DEFAULT_TIMEOUT = "--default-timeout" in sys.argv


def run_case():
    """--control has a larger volume, on which the fast server does not become full."""
    with start_cluster(mounts=1, size="1G" if IS_CONTROL else "256M", paths=2) as cluster:
        cluster.set_timers(failback_delay="1s",
                           operation_timeout="60s" if HAS_DEFAULT_TIMEOUT else "10s")
        cluster.enable_disk_limits()
        wait_for_preferred_owners(cluster)
        cluster.limit_disk("block-0", 4 * MIB)
        mount_path, errors, durations = cluster.get_mount_path(0), [], []

        def write_file(name):
            start_time = time.monotonic()
            try:
                (mount_path / name).write_bytes(DATA)
            except OSError as error:
                errors.append(error.strerror)
            durations.append(time.monotonic() - start_time)

        def count_avoidances():
            return cluster.read_log("mount-0").count("lun_id=0 on block-0 is slow")

        with ThreadPoolExecutor(3) as pool:
            deadline = time.monotonic() + 200
            while (count_avoidances() < (4 if HAS_DEFAULT_TIMEOUT else 1)
                   and time.monotonic() < deadline):
                list(pool.map(write_file, [f"scratch-{index % 6}" for index in range(24)]))
            assert not errors and count_avoidances()
            # 184 MiB in total, of which block-1 holds at most 128.
            list(pool.map(lambda index: errors or write_file(f"frame-{index}"), range(FILE_COUNT)))
        status = os.statvfs(mount_path)
        print(f"errors={errors} slowest_file={max(durations):.1f} s "
              f"free={status.f_bfree * status.f_frsize // MIB} MiB")
        assert_correct(not errors)


if __name__ == "__main__":
    run_and_exit(run_case)
