"""Bad sectors that fail slowly stop scrubbing for good: they get no finding, and no later pass
starts (P4).
"""

import errno
import os
import time

from case_calls import read_file, write_file
from case_faults import FaultyDisk
from case_setup import IS_CONTROL, MIB, assert_correct, create_cluster_with_cleanups, run_and_exit


# A disk with error recovery control gives up on a sector after 7 s.
ERROR_DELAY_SECONDS = 0 if IS_CONTROL else 7
BAD_LENGTH = MIB
WAIT_SECONDS = 100


class BadSectorDisk(FaultyDisk):
    bad_range = range(0)
    failure_count = 0

    def read_range(self, offset, length):
        if offset < self.bad_range.stop and self.bad_range.start < offset + length:
            time.sleep(ERROR_DELAY_SECONDS)
            self.failure_count += 1
            raise OSError(errno.EIO, "medium error")
        return super().read_range(offset, length)


def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=1, size="1G")
        write_file(cluster.get_mount_path(0) / "frame", os.urandom(4 * MIB))
        extent = cluster.run_json_command("info", cluster.get_mount_path(0) / "frame")["extents"][0]
        cluster.run_command("scrub", "run", "--wait", check=False)
        cluster.stop()
        disk = BadSectorDisk(cluster.get_lun_paths()[extent["lun_id"]])
        cleanups.callback(disk.unmount)
        cluster.start()
        disk.bad_range = range(extent["lun_offset"], extent["lun_offset"] + BAD_LENGTH)
        pass_count = cluster.run_json_command("scrub", "status", check=False)[
            "completed_pass_count"
        ]
        cluster.run_command("scrub", "run", check=False)
        end_time = time.monotonic() + WAIT_SECONDS
        while time.monotonic() < end_time:
            status = cluster.run_json_command("scrub", "status", check=False)
            log = read_file(cluster.directory / "log/scrubber-0.log").decode()
            if status["completed_pass_count"] > pass_count:
                break
            time.sleep(1)
        disk.bad_range = range(0)
        failures = [line for line in log.splitlines() if "cannot verify" in line]
        print(
            (
                f"failed_read_count={disk.failure_count} finding_count={status['finding_count']} "
                f"state={status['state']} pending_lun_ids={status['pending_lun_ids']}"
            ),
            *failures,
            sep="\n",
        )
    # Without a failed job, the scrubber is only slow.
    assert_correct(status["finding_count"] != 0 or not failures)


if __name__ == "__main__":
    run_and_exit(run_case)
