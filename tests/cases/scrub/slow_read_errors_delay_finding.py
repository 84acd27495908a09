"""A large area of sectors that each take seconds to fail gets its finding only after minutes (P4).
Once the errors are fast, the finding must grow to the whole area.
"""

import errno
import os
import time

from case_calls import write_file
from case_faults import FaultyDisk
from case_setup import MIB, BugReproduced, create_cluster_with_cleanups, run_and_exit
from harness import wait_until

BAD_LENGTH = 2 * MIB
# One read of each of the area's 32 checksum blocks takes longer.
WAIT_SECONDS = 30


class BadSectorDisk(FaultyDisk):
    bad_range = range(0)
    delay_seconds = 1.5

    def read_range(self, offset, length):
        if offset < self.bad_range.stop and self.bad_range.start < offset + length:
            time.sleep(self.delay_seconds)
            raise OSError(errno.EIO, "medium error")
        return super().read_range(offset, length)


def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=1, size="1G")
        write_file(cluster.get_mount_path(0) / "frame", os.urandom(8 * MIB))
        extent = max(
            cluster.run_json_command("info", cluster.get_mount_path(0) / "frame")["extents"],
            key=lambda extent: extent["length"],
        )
        bad_length = min(BAD_LENGTH, extent["length"] // MIB * MIB)
        cluster.run_command("scrub", "run", "--wait", check=False)
        cluster.stop()
        disk = BadSectorDisk(cluster.get_lun_paths()[extent["lun_id"]])
        cleanups.callback(disk.unmount)
        cluster.start()
        disk.bad_range = range(extent["lun_offset"], extent["lun_offset"] + bad_length)
        cluster.run_command("scrub", "run", check=False)

        def count_damaged_bytes():
            time.sleep(0.2)
            return sum(finding["length"]
                       for finding in cluster.run_json_command("scrub", "findings", check=False))

        try:
            wait_until(count_damaged_bytes, "the area had a finding", WAIT_SECONDS)
        except AssertionError as error:
            print(error)
            raise BugReproduced
        finally:
            disk.delay_seconds = 0
        wait_until(lambda: count_damaged_bytes() == bad_length, "the finding covered the area")


if __name__ == "__main__":
    run_and_exit(run_case)
