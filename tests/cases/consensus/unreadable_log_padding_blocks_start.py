"""One unreadable sector after a log's last record prevents every start of the replica, although
`fsck` was clean.
"""

import errno
import os
import signal
import struct

from case_faults import FaultyDisk
from case_setup import IS_CONTROL, assert_correct, run_and_exit, run_and_print, start_cluster


class LogDisk(FaultyDisk):
    bad_offset: int | None = None

    def execute_request(self, opcode: int, body: memoryview) -> bytes:
        if opcode == 4 and struct.unpack_from("<I", body)[0] & 8:  # SETATTR with FATTR_SIZE
            os.ftruncate(self.backing, struct.unpack_from("<Q", body, 16)[0])
        return super().execute_request(opcode, body)

    def read_range(self, offset: int, length: int) -> bytes:
        if self.bad_offset is not None and offset <= self.bad_offset < offset + length:
            raise OSError(errno.EIO, f"offset={self.bad_offset} is unreadable")
        return super().read_range(offset, length)


def run_case() -> None:
    """--control has no bad sector."""
    with start_cluster(mounts=1, size="256M", metadata_servers=1) as cluster:
        cluster.stop()
        disk = LogDisk(str(max(cluster.directory.glob("metadata-0/log-*"))))
        try:
            cluster.start()
            while os.fstat(disk.backing).st_size < 2_000_000:
                os.utime(cluster.get_mount_path(0))
            if not IS_CONTROL:
                disk.bad_offset = os.fstat(disk.backing).st_size - 512
            run_and_print(cluster, "fsck", check=True)
            cluster.kill("metadata-0", signal_number=signal.SIGTERM)
            cluster.start_process("metadata-0")
            result = run_and_print(cluster, "wait-healthy", "--timeout", "30s")
            print(cluster.read_log("metadata-0").splitlines()[-1])
            assert_correct(result.returncode == 0)
        finally:
            cluster.stop()
            disk.unmount()


if __name__ == "__main__":
    run_and_exit(run_case)
