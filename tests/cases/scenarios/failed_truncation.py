"""A truncation to zero gives EIO while the replicas' disks stall, and is applied afterwards."""

import errno
import mmap
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from case_setup import IS_CONTROL, KIB, start_cluster
from file_agent import FileAgent

FILE_SIZE = 64 * KIB


@contextmanager
def fail_truncation(has_store: bool) -> Iterator[tuple[mmap.mmap, Path]]:
    """Yields the file's mapping and its path on another mount, once a second job's truncation,
    which waited behind the first, has restored the size. --control ends the stall earlier.
    """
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
                if has_store:
                    time.sleep(1)
                    mapping[0] = ord("x")
                if not IS_CONTROL:
                    assert first_job.wait_for_outcome().error_number == errno.EIO
                time.sleep(1 if has_store else 2)
            # It cannot wait for a writeback that the kernel blocks until its reply.
            if error_number := second_job.wait_for_outcome().error_number:
                assert error_number == errno.EIO and has_store and not IS_CONTROL
                second_job.run_call("ftruncate", descriptors[1], FILE_SIZE)
            second_job.run_call("close", descriptors[1])
            yield mapping, other_path
