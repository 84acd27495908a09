"""Reads give EIO on an array that is only saturated, although it completes reads of the same mount
all the time (FC1). A read keeps its `operation_timeout` in the server's queue, and the mount
repeats it after three quarters of that, so most of the delivered bytes are discarded.
"""

import errno
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

FILE_COUNT = 64
BYTES_PER_SECOND = 4 * MIB
DATA = os.urandom(2 * MIB)


def try_read(path: Path) -> bool:
    try:
        assert path.read_bytes() == DATA
    except OSError as error:
        assert error.errno == errno.EIO
        return False
    return True


def run_case() -> None:
    """--control reads the same files with four threads."""
    with start_cluster(mounts=2, size="512M", block_servers=1) as cluster:
        cluster.set_timers(operation_timeout="10s")
        cluster.enable_disk_limits()
        cluster.run_command("scrub", "pause")
        writer_path, reader_path = cluster.get_mount_paths()
        for index in range(FILE_COUNT):
            (writer_path / str(index)).write_bytes(DATA)
        cluster.limit_disk("block-0", BYTES_PER_SECOND)
        with ThreadPoolExecutor(4 if IS_CONTROL else FILE_COUNT) as pool:
            results = list(pool.map(try_read,
                                    [reader_path / str(index) for index in range(FILE_COUNT)]))
        cluster.limit_disk("block-0", 0)
        print(f"failed_count={results.count(False)} of {FILE_COUNT}")
        assert_correct(all(results))


if __name__ == "__main__":
    run_and_exit(run_case)
