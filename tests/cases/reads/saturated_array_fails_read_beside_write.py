"""A read waits in an advancing queue for longer than `operation_timeout`, while its mount commits
a further write to that file. The read is then repeated with its original deadline, and gives EIO
although its data has arrived (FC1).

--control makes no further write.
"""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

FILE_COUNT = 96
BYTES_PER_SECOND = 4 * MIB
DATA = os.urandom(MIB)


def try_read(descriptor: int) -> bool:
    os.pwrite(descriptor, DATA[:1], 0)
    try:
        data = os.pread(descriptor, len(DATA), 0)
    except OSError as error:
        assert error.errno == errno.EIO
        return False
    assert DATA.startswith(data)
    return data == DATA


def run_case() -> None:
    with start_cluster(mounts=2, size="512M", block_servers=1) as cluster:
        cluster.set_timers(operation_timeout="10s")
        cluster.enable_disk_limits()
        cluster.run_command("scrub", "pause")
        writer_path, reader_path = cluster.get_mount_paths()
        for index in range(FILE_COUNT):
            (writer_path / str(index)).write_bytes(DATA)
        descriptors = [os.open(reader_path / str(index), os.O_RDWR) for index in range(FILE_COUNT)]
        cluster.limit_disk("block-0", BYTES_PER_SECOND)
        with ThreadPoolExecutor(2 * FILE_COUNT) as pool:
            outcomes = pool.map(try_read, descriptors)
            time.sleep(2)
            if not IS_CONTROL:
                for descriptor in descriptors:
                    pool.submit(os.pwrite, descriptor, DATA[:1], 0)
            results = list(outcomes)
        cluster.limit_disk("block-0", 0)
        for descriptor in descriptors:
            os.close(descriptor)
        print(f"failed_count={results.count(False)} of {FILE_COUNT}")
        assert_correct(all(results))


if __name__ == "__main__":
    run_and_exit(run_case)
