"""After a delete on a full array, a write gives ENOSPC if another process is retrying one."""

import errno
import os
import subprocess
import time

from case_calls import fill_array
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster


ROUND_COUNT = 6


def run_case():
    """--control runs no other job."""
    with start_cluster(mounts=1, size="64M") as cluster:
        root, failure_count = cluster.get_mount_path(0), 0
        for index in range(ROUND_COUNT):
            (root / f"old-{index}").write_bytes(bytes(4 << 20))
        for index in range(ROUND_COUNT):
            fill_array(root / f"filler-{index}")
            assert os.statvfs(root).f_bfree == 0
            # This job removes its empty output after each failure, and tries again.
            job = cluster.start_child(
                "sh",
                "-c",
                "exec sleep 9" if IS_CONTROL else 'while ! echo frame >"$0"; do rm "$0"; done',
                root / f"output-{index}",
                stderr=subprocess.DEVNULL,
            )
            time.sleep(0.5 + index / 100)
            assert job.poll() is None, "the job found free space"
            (root / f"old-{index}").unlink()
            try:
                (root / f"new-{index}").write_bytes(bytes(1000))
            except OSError as error:
                assert error.errno == errno.ENOSPC, error
                failure_count += 1
            job.kill()
            job.wait()
            time.sleep(0.5)
        print(
            f"{failure_count} of {ROUND_COUNT} writes of 1,000 bytes gave ENOSPC after the "
            "deletion of 4 MiB had returned"
        )
        assert_correct(failure_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
