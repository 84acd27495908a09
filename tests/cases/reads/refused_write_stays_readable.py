"""Before Linux 6.6, the bytes of a write that failed stay in the page cache. Later readers on that
mount get bytes that the file has never held (P4).
"""

import os

from case_calls import read_file, try_call, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

SIZE = 64 * KIB


def run_case():
    """--control uses the features of Linux 6.6."""
    if not IS_CONTROL:
        os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=2, size="256M") as cluster:
        a, b = (path / "shot" for path in cluster.get_mount_paths())
        a.mkdir()
        write_file(b / "file", b"o" * SIZE)
        cluster.run_command("quota", "set", a, "--bytes", SIZE)
        idle_descriptor = os.open(a / "file", os.O_RDWR)
        descriptor = os.open(a / "file", os.O_RDWR)
        os.pread(descriptor, SIZE, 0)
        outcome = try_call(os.pwrite, descriptor, b"n" * (8 * KIB), SIZE - 4 * KIB - 100)
        try_call(os.close, descriptor)
        counts = [read_file(path / "file").count(b"n") for path in (a, b)]
        print(f"pwrite: {outcome}; mount-0 and mount-1 read {counts} of its bytes")
        try_call(os.close, idle_descriptor)
        assert_correct(counts[0] == counts[1])


if __name__ == "__main__":
    run_and_exit(run_case)
