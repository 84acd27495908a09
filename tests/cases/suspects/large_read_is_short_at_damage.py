"""A read of several requests returns a short count instead of EIO if a later one meets damage (P4).

The control reads the damaged range in one request.
"""

import os

from buffered_read_is_short_at_damage import write_damaged_frame
from case_calls import try_call
from case_setup import IS_CONTROL, MIB, run_and_exit, start_cluster


def run_case() -> bool:
    with start_cluster(mounts=2, size="64M") as cluster:
        write_damaged_frame(cluster, size=2 * MIB)
        descriptor = os.open(cluster.get_mount_path(0) / "frame", os.O_RDONLY | os.O_DIRECT)
        offset = MIB if IS_CONTROL else 0
        outcome = try_call(os.pread, descriptor, 2 * MIB - offset, offset)
        os.close(descriptor)
    print(f"pread: {outcome}")
    return outcome == "ok"


if __name__ == "__main__":
    run_and_exit(run_case)
