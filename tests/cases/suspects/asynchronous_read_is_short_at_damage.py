"""Before Linux 6.6, an AIO read that reaches damaged data returns a short count, not EIO (P4).

The control uses the features of Linux 6.6.
"""

import errno
import os

from buffered_read_is_short_at_damage import write_damaged_frame
from case_calls import run_aio_request
from case_setup import IS_CONTROL, KIB, run_and_exit, start_cluster

IOCB_CMD_PREAD = 0
SIZE = 768 * KIB


def run_case() -> bool:
    if not IS_CONTROL:
        os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=2, size="64M") as cluster:
        write_damaged_frame(cluster, SIZE)
        descriptor = os.open(cluster.get_mount_path(0) / "frame", os.O_RDONLY)
        result = run_aio_request(IOCB_CMD_PREAD, descriptor, bytearray(SIZE), 0)
        os.close(descriptor)
    print(f"result: {result}")
    return result != -errno.EIO


if __name__ == "__main__":
    run_and_exit(run_case)
