"""Jobs that write, close and delete scratch files get EDQUOT, although their files together never
take more than half of the quota. No fault is needed.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call, write_file
from case_setup import IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, start_cluster

FILE_SIZES = [2 * MIB] + [256 * KIB] * 8


def run_job(path, size):
    outcomes = collections.Counter()
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        outcomes[try_call(write_file, path, bytes(size))] += 1
        if not IS_CONTROL:
            path.unlink()
    return outcomes


def run_case():
    """--control truncates each file instead of deleting it."""
    with start_cluster(mounts=2, size="4G") as cluster:
        (cluster.get_mount_path(0) / "scratch").mkdir()
        cluster.run_command("quota", "set", "/scratch", "--bytes", 2 * sum(FILE_SIZES))
        paths = [cluster.get_mount_path(index % 2) / f"scratch/job-{index}"
                 for index in range(len(FILE_SIZES))]
        with ThreadPoolExecutor(len(FILE_SIZES)) as executor:
            outcomes = sum(executor.map(run_job, paths, FILE_SIZES), collections.Counter())
    print(f"outcomes={dict(outcomes)}")
    assert_correct(set(outcomes) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
