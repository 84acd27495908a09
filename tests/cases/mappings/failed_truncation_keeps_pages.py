"""A truncation to zero gives EIO while the replicas' disks stall, and is applied afterwards. A
second job's truncation waits behind it, and restores the size. A mapping on that mount keeps the
erased bytes, and a store of one byte writes them back to the file (D5, PG1, P4). With the default
timers, a kill of the first job has the same effect after 6 s.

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
                if not IS_CONTROL:
                    assert first_job.wait_for_outcome().error_number == errno.EIO
                time.sleep(2)
            assert second_job.wait_for_outcome().error_number == 0
            second_job.run_call("close", descriptors[1])
            # Either outcome of the failed truncation is right.
            expected = other_path.read_bytes()
            is_mapping_current = mapping[:] == expected
            mapping[0] = ord("x")
            mapping.flush()
        actual = other_path.read_bytes()
        print(f"{is_mapping_current=} {expected.count(b'o')=} {actual.count(b'o')=}")
        assert_correct(is_mapping_current and actual == b"x" + expected[1:])


if __name__ == "__main__":
    run_and_exit(run_case)
