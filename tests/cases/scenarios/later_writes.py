"""Drops a write of each file without a report, and writes the file through a later handle."""

import collections
import contextlib
import errno
import os

from case_setup import IS_CONTROL, assert_correct, start_cluster
from file_agent import FileAgent
from takeovers import take_over
from tcp_proxy import FORWARD, HOLD

PART_SIZE = 8192
# Each file has two synced parts. `mount_index` and `flags` are those of the later writer, and
# `writes` has the offset and length of each of its writes, in parts.
Scenario = collections.namedtuple("Scenario", "dropped_index mount_index flags writes is_repair")
# The calls that follow the later write.
CHECKS = ("same_handle", "new_handle", "writing_handle", "rename", "takeover")


def fails_with_eio(function, *arguments):
    try:
        function(*arguments)
        return False
    except OSError as error:
        assert error.errno == errno.EIO, error
        return True


def drop_writes(cluster, files):
    network = cluster.insert_proxies([0])
    job = FileAgent(cluster)
    descriptors = {
        name: job.create_file(cluster.get_mount_path(0) / name, "synced", 2 * PART_SIZE)
        for name in files}
    if not IS_CONTROL:
        network.array.set_policy(HOLD)
    for name, descriptor in descriptors.items():
        job.run_call("lseek", descriptor, files[name].dropped_index * PART_SIZE, os.SEEK_SET)
        job.run_call("write_data", descriptor, "dropped", PART_SIZE)
    if not IS_CONTROL:
        cluster.run_command("fence", "mount-0")
        network.array.set_policy(FORWARD)
        cluster.wait_until_writable(0)
    for descriptor in descriptors.values():
        job.try_call("close", descriptor)


def is_loss_reported(cluster, name, scenario):
    check = name.split(".")[1]
    _, mount_index, flags, writes, _ = scenario
    path = cluster.get_mount_path(0) / name
    with contextlib.ExitStack() as files:
        writer = files.enter_context(open(
            os.open(cluster.get_mount_path(mount_index) / name, os.O_WRONLY | flags), "wb", 0))
        for offset, length in writes:
            os.pwrite(writer.fileno(), b"x" * int(length * PART_SIZE), int(offset * PART_SIZE))
        if check != "same_handle" or mount_index != 0:
            writer.close()
            if check == "rename":
                # Only the affected mount looks for holes, after a write of another one.
                source = cluster.get_mount_path(1 - mount_index) / name
                source.with_name("frame").write_bytes(b"good frame")
                return fails_with_eio(source.rename, source.with_name("frame"))
            if check == "takeover":
                take_over(cluster)
            writer = files.enter_context(open(path, "r+b", 0))
            if check == "writing_handle":
                os.pwrite(writer.fileno(), b"x", PART_SIZE)
        is_reported = fails_with_eio(os.fsync, writer)
        assert_correct(not fails_with_eio(os.fsync, writer))
        return is_reported


def check_later_writes(scenarios):
    files = {f"{name}.{check}": Scenario(*values)
             for name, values in scenarios.items() for check in CHECKS}
    with start_cluster(mounts=2, size="256M") as cluster:
        drop_writes(cluster, files)
        wrong_names = [name for name, scenario in files.items()
                       if is_loss_reported(cluster, name, scenario)
                       == (IS_CONTROL or scenario.is_repair)]
    print(f"files with a wrong result: {wrong_names}")
    assert_correct(not wrong_names)
