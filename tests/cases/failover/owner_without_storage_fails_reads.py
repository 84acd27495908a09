"""Reads give EIO for as long as a LUN's first owner has lost its storage, also after the move (FO1,
P1).

The standby can read the LUN, but the mount takes the owner's EIO as final and tries no other path.
That error reloads no route either, so a mount that only reads keeps using the old owner.
"""

import os
import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster
from case_storage_loss import enable_storage_loss, get_owners
from harness import wait_until


def run_case():
    """--control kills block-0 instead."""
    with start_cluster(mounts=2, size="1G", paths=2) as cluster:
        cluster.set_timers(failback_delay="1s")
        flag_path = enable_storage_loss(cluster, "block-0")
        contents = {f"frame-{index}": os.urandom(MIB) for index in range(64)}
        for name, data in contents.items():
            (cluster.get_mount_path(0) / name).write_bytes(data)

        def count_failed_reads(names):
            failure_count = 0
            for name in names:
                try:
                    data = (cluster.get_mount_path(1) / name).read_bytes()
                    assert_correct(data == contents[name])
                except OSError:
                    failure_count += 1
            print(f"{failure_count} of {len(names)} reads failed")
            return failure_count

        if IS_CONTROL:
            cluster.kill("block-0")
        else:
            flag_path.touch()
        failure_count = count_failed_reads(list(contents)[:32])
        wait_until(lambda: set(get_owners(cluster).values()) == {"block-1"}, "the LUNs moved")
        time.sleep(20)
        print("20 s after the move:")
        failure_count += count_failed_reads(list(contents)[32:])
        assert_correct(failure_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
