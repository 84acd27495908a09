"""Drops an overwrite of the file "file" with a fence."""

import os

from case_setup import IS_CONTROL
from file_agent import FileAgent
from scenarios.later_writes import PART_SIZE, fails_with_eio
from tcp_proxy import FORWARD, HOLD


def write_part(path, part_index: int) -> None:
    with open(path, "r+b", 0) as file:
        os.pwrite(file.fileno(), b"x" * PART_SIZE, part_index * PART_SIZE)


def drop_part(cluster, network, mount_index: int, part_index: int,
              is_dropped: bool = not IS_CONTROL, is_synced: bool = False) -> None:
    """`network` is that of the mount. The writer sees the error only if `is_synced`."""
    path = cluster.get_mount_path(mount_index) / "file"
    job = FileAgent(cluster)
    descriptor = job.run_call("open", path, os.O_WRONLY)
    job.run_call("lseek", descriptor, part_index * PART_SIZE, os.SEEK_SET)
    # Acquires the write lease and a grant.
    job.run_call("write_data", descriptor, "synced", PART_SIZE)
    job.run_call("fsync", descriptor)
    job.run_call("lseek", descriptor, part_index * PART_SIZE, os.SEEK_SET)
    if is_dropped:
        network.array.set_policy(HOLD)
    job.run_call("write_data", descriptor, "dropped", PART_SIZE)
    if is_dropped:
        cluster.run_command("fence", f"mount-{mount_index}")
        network.array.set_policy(FORWARD)
        cluster.wait_until_writable(mount_index)
    if is_synced:
        assert bool(job.try_call("fsync", descriptor).error_number) == is_dropped
    job.try_call("close", descriptor)


def can_replace_frame(path) -> bool:
    path.with_name("frame").write_bytes(b"good frame")
    return not fails_with_eio(path.rename, path.with_name("frame"))
