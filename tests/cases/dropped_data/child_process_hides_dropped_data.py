"""The start of a child process marks dropped data as reported to the writer.

The child closes its inherited descriptor and discards the ENOSPC. The parent has seen no error,
but its hole punch then destroys the only copy of the record. The control starts no child.
"""

import os
import subprocess

from c_library import LIBC
from case_calls import punch_hole, read_file, try_call, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

RECORD_SIZE = 512 * KIB


def run_case() -> None:
    record = os.urandom(RECORD_SIZE)
    with start_cluster(mounts=2, size="16M") as cluster:
        mount_a, mount_b = cluster.get_mount_paths()
        write_file(mount_a / "data", record)
        volume = os.statvfs(mount_a)
        write_file(mount_a / "filler", bytes(volume.f_bavail * volume.f_frsize - 128 * KIB))
        descriptor = os.open(mount_a / "data", os.O_RDWR | os.O_CLOEXEC)
        assert os.pwrite(descriptor, record, RECORD_SIZE) == RECORD_SIZE
        if not IS_CONTROL:
            subprocess.run(["true"], check=True)
        punch_result = punch_hole(descriptor, 0, RECORD_SIZE)
        is_record_lost = record not in read_file(mount_b / "data")
        rename_result = try_call(os.rename, mount_a / "data", mount_a / "data.done")
        LIBC.close(descriptor)
    print(f"{punch_result=} {rename_result=} {is_record_lost=}")
    assert_correct(not is_record_lost)
    assert_correct(rename_result != "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
