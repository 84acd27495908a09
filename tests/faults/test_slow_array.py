"""A saturated array slows its writers down, but neither fails them nor multiplies their writes."""

import re
import time
from pathlib import Path

import pytest
from fault_cluster import MIB
from file_agent import generate_data
from harness import TIMEOUT_SECONDS

DISK_BYTES_PER_SECOND = 8 * MIB
FILE_SIZE = 14 * MIB


def count_written_bytes(cluster, name):
    return int(re.search(r"wchar: (\d+)", Path(f"/proc/{cluster.get_pid(name)}/io").read_text())[1])


# The disks need 10.5 s for 12 files, and 28 s for 32.
@pytest.mark.parametrize("file_count", [12, pytest.param(32, marks=pytest.mark.long)])
@pytest.mark.parametrize("mode", ["cached", pytest.param("direct", marks=pytest.mark.long)])
def test_saturated_array_writes_most_data_once(start_cluster, scratch_directory, file_count, mode):
    cluster = start_cluster(mounts=4, size="4G")
    names = cluster.get_names("block-")
    cluster.preload_library("libslow_disk.so", names, ARENAFS_DISK_MODE=mode,
                            ARENAFS_DISK_BYTES_PER_SECOND=str(DISK_BYTES_PER_SECOND))
    data = generate_data("frame", FILE_SIZE)
    source_path = scratch_directory / "frame"
    source_path.write_bytes(data)

    start_time = time.monotonic()
    writers = [cluster.start_child("cp", source_path,
                                   cluster.get_mount_path(index % 4) / str(index))
               for index in range(file_count)]
    exit_codes = [writer.wait(TIMEOUT_SECONDS) for writer in writers]
    amplification = sum(count_written_bytes(cluster, name) for name in names) / (
        file_count * FILE_SIZE)
    print(f"seconds={time.monotonic() - start_time:.1f} amplification={amplification:.2f}")
    assert not any(exit_codes)
    assert 1 <= amplification < 1.5
    for index in range(file_count):
        assert (cluster.get_mount_path(0) / str(index)).read_bytes() == data
