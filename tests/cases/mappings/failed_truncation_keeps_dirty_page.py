"""A program stores to a mapping while a truncation to zero waits for the replicas' disks. That
truncation gives EIO, and is applied afterwards. A second job's truncation waits behind it, and
restores the size. The writeback of the dirty page returns its erased bytes to the file (D5, PG1).

--control ends the stall before operation_timeout.
"""

import errno
import mmap
import os
import time

from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster
from file_agent import FileAgent

FILE_SIZE = 64 * KIB


def run_case() -> None:
    with start_cluster(mounts=2, size="256M") as cluster:
        cluster.set_timers(operation_timeout="8s")
        replica_names = cluster.get_names("metadata-")
        cluster.enable_disk_stalls(*replica_names)
        cluster.run_command("wait-healthy")
        path, other_path = (root / "file" for root in cluster.get_mount_paths())
        path.write_bytes(b"o" * FILE_SIZE)
        first_job, second_job = jobs = FileAgent(cluster), FileAgent(cluster)
        descriptors = [job.run_call("open", path, os.O_WRONLY) for job in jobs]
        with open(path, "r+b", 0) as file, mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
            assert mapping[:] == b"o" * FILE_SIZE
            with cluster.stall_disks(*replica_names):
                first_job.start_call("ftruncate", descriptors[0], 0)
                time.sleep(1)
                second_job.start_call("ftruncate", descriptors[1], FILE_SIZE)
                time.sleep(1)
                mapping[0] = ord("x")
                if not IS_CONTROL:
                    assert first_job.wait_for_outcome().error_number == errno.EIO
                time.sleep(1)
            # It cannot wait for a writeback that the kernel blocks until its reply.
            if error_number := second_job.wait_for_outcome().error_number:
                assert error_number == errno.EIO and not IS_CONTROL
                second_job.run_call("ftruncate", descriptors[1], FILE_SIZE)
            second_job.run_call("close", descriptors[1])
            mapping.flush()
            mapped_data = mapping[:]
        stored_data = other_path.read_bytes()
        print(f"{error_number=} {mapped_data.count(b'o')=} {stored_data.count(b'o')=}")
        # Either outcome of the failed truncation is right, but no mixture of both.
        assert_correct(mapped_data == stored_data
                       and stored_data[1:] in (bytes(FILE_SIZE - 1), b"o" * (FILE_SIZE - 1)))


if __name__ == "__main__":
    run_and_exit(run_case)
