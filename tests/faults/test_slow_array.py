"""A saturated array slows its writers down, but neither fails them nor multiplies their writes."""

import os
import re
import time
from pathlib import Path

import pytest
from fault_cluster import MIB
from file_agent import FileAgent, generate_data
from harness import ARENAFS, TIMEOUT_SECONDS, wait_until
from tcp_proxy import FORWARD, HOLD

DISK_BYTES_PER_SECOND = 8 * MIB
FILE_SIZE = 14 * MIB


def count_written_bytes(cluster, name):
    return int(re.search(r"wchar: (\d+)", Path(f"/proc/{cluster.get_pid(name)}/io").read_text())[1])


def test_calls_outlast_operation_timeout_while_uploads_advance(start_cluster):
    """The upload takes 12 s, during which another mount waits for the write lease."""
    cluster = start_cluster(mounts=2, block_servers=1, size="1G", paths=1)
    writer, appender = FileAgent(cluster), FileAgent(cluster)
    cluster.set_timers(operation_timeout="8s")
    cluster.preload_library("libslow_disk.so", ["block-0"], ARENAFS_DISK_MODE="cached",
                            ARENAFS_DISK_BYTES_PER_SECOND=str(2 * MIB))
    path, other_path = (mount_path / "log" for mount_path in cluster.get_mount_paths())
    descriptor = writer.run_call("open", path, os.O_WRONLY | os.O_CREAT)
    other_descriptor = appender.run_call("open", other_path, os.O_WRONLY | os.O_APPEND)
    assert writer.run_call("write_data", descriptor, "frame", 24 * MIB) == 24 * MIB
    appender.start_call("write_data", other_descriptor, "record", 1)
    writer.run_call("close", descriptor)
    assert appender.wait_for_outcome().value == 1
    appender.run_call("close", other_descriptor)
    assert other_path.stat().st_size == 24 * MIB + 1


def test_status_shows_saturated_and_slow_servers(start_cluster):
    cluster = start_cluster(mounts=1, size="2G", paths=1)
    cluster.enable_disk_limits()
    for name in ["block-0", "block-1"]:
        cluster.limit_disk(name, 2 * MIB)
    assert cluster.get_server("block-0")["load"] == "normal"
    writers = [cluster.start_rewriter(cluster.get_mount_path(0) / str(index)) for index in range(4)]
    wait_until(lambda: " saturated" in cluster.run_command("status").stdout,
               "a server was saturated")
    cluster.limit_disk("block-0", MIB // 2)
    cluster.limit_disk("block-1", 16 * MIB)
    wait_until(lambda: cluster.get_server("block-0")["load"] == "slow", "block-0 was slow")
    assert re.search(r"block-0 .* slow", cluster.run_command("status").stdout)
    assert [writer.poll() for writer in writers] == [None] * 4
    for name in ["block-0", "block-1"]:
        cluster.limit_disk(name, 0)


def test_mount_with_priority_reads_every_lun_while_idle(start_cluster):
    cluster = start_cluster(mounts=1, paths=1)
    path = cluster.directory / "review"
    path.mkdir()
    cluster.run_command("keygen", "--mount", "review")
    cluster.start_child(ARENAFS, "mount", "--config", cluster.config_path, "--name", "review",
                        "-o", "priority", path)
    wait_until(path.is_mount, "the mount had started")
    wait_until(lambda: cluster.get_counter("block.priority_read") >= len(cluster.get_lun_paths()),
               "the mount had announced its priority")


def test_touch_outlasts_a_delayed_commit(start_cluster):
    cluster = start_cluster(mounts=2)
    network = cluster.insert_proxies([0])
    writer = FileAgent(cluster)
    path, other_path = (mount_path / "frame" for mount_path in cluster.get_mount_paths())
    descriptor = writer.create_file(path, "synced", 1)
    network.array.set_policy(HOLD)
    writer.run_call("write_data", descriptor, "delayed", 1)
    os.utime(other_path, (1, 1))
    assert path.stat().st_mtime == 1
    network.array.set_policy(FORWARD)
    writer.run_call("fsync", descriptor)
    assert (other_path.stat().st_size, other_path.stat().st_mtime) == (2, 1)
    writer.run_call("write_data", descriptor, "later", 1)
    writer.run_call("close", descriptor)
    assert other_path.stat().st_mtime > 1


# The disks need 10.5 s for 12 files, and 28 s for 32.
@pytest.mark.parametrize("file_count", [12, pytest.param(32, marks=pytest.mark.long)])
@pytest.mark.parametrize("mode", ["cached", pytest.param("direct", marks=pytest.mark.long)])
def test_saturated_array_writes_most_data_once(start_cluster, scratch_directory, file_count, mode):
    cluster = start_cluster(mounts=4, size="4G", paths=1)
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
