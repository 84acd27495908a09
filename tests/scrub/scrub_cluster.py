"""A FaultCluster with the commands that control and observe scrubbing."""

import errno
import json
import os

from fault_cluster import RESERVED_AREA_SIZE, FaultCluster
from harness import wait_until


class ScrubCluster(FaultCluster):
    def get_scrub_status(self):
        return json.loads(self.run_command("scrub", "status", "--json").stdout)

    def get_findings(self):
        return json.loads(self.run_command("scrub", "findings", "--json").stdout)

    def run_pass(self):
        """Runs a whole pass, and returns the findings, with which its exit code must agree."""
        result = self.run_command("scrub", "run", "--wait", check=False)
        findings = self.get_findings()
        assert result.returncode == (1 if findings else 0), result.stderr
        return findings

    def wait_for_passes(self, pass_count):
        expected_count = self.get_scrub_status()["completed_pass_count"] + pass_count
        wait_until(lambda: self.get_scrub_status()["completed_pass_count"] >= expected_count,
                   f"pass_count={pass_count} passes completed")

    def assert_clean_fsck(self):
        result = self.run_command("fsck", check=False)
        assert result.returncode == 0, result.stdout + result.stderr

    def get_free_bytes(self):
        status = os.statvfs(self.get_mount_path(0))
        return status.f_bfree * status.f_frsize

    def count_written_bytes(self):
        """Returns the bytes in the arenas of the LUN files that are not holes."""
        byte_count = 0
        for path in self.get_lun_paths():
            with open(path, "rb", buffering=0) as lun:
                end = RESERVED_AREA_SIZE
                while (start := find_data(lun, end)) is not None:
                    end = lun.seek(start, os.SEEK_HOLE)
                    byte_count += end - start
        return byte_count


def find_data(file, offset):
    try:
        return file.seek(offset, os.SEEK_DATA)
    except OSError as error:
        assert error.errno == errno.ENXIO
        return None
