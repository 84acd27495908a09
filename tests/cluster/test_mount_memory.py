"""A mount stays within mount.memory_limit."""

import errno
import mmap
import os
import re
import resource
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import ARENAFS, has_sanitizer, wait_until

KIB = 1 << 10
MIB = 1 << 20
MEMORY_LIMIT = 512 * MIB

pytestmark = pytest.mark.skipif(has_sanitizer("asan", "tsan"),
                                reason="a sanitizer multiplies the resident size")


@pytest.fixture
def cluster(start_cluster):
    """Without an explicit limit, a mount also takes a share of the machine's memory."""
    limited_cluster = start_cluster(mounts=0)
    limited_cluster.add_config_table("mount", memory_limit=f"{MEMORY_LIMIT // MIB}MiB")
    limited_cluster.start(mounts=2)
    return limited_cluster


def get_peak_resident_size(cluster, name):
    status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) * KIB


def write_small_files(directory: Path, data: bytes) -> None:
    """All files are open and dirty at once."""
    with ExitStack() as stack:
        files = [stack.enter_context(open(directory / f"part.{index}", "wb", 0))
                 for index in range(500)]
        for file in files:
            file.write(data)


def test_read_of_short_slices_between_holes(cluster):
    expected = bytearray(MIB)
    with open(cluster.get_mount_path(0) / "strided", "wb", 0) as file:
        file.truncate(len(expected))
        for offset in range(0, len(expected), 64):
            expected[offset:offset + 48] = os.urandom(48)
            os.pwrite(file.fileno(), expected[offset:offset + 48], offset)
    descriptor = os.open(cluster.get_mount_path(1) / "strided", os.O_RDONLY | os.O_DIRECT)
    with open(descriptor, "rb", 0) as file, mmap.mmap(-1, len(expected)) as buffer:
        assert file.readinto(buffer) == len(expected)
        assert buffer[:] == expected
    assert get_peak_resident_size(cluster, "mount-1") < MEMORY_LIMIT


def test_hot_reads_then_many_dirty_files(cluster):
    """The chunk cache fills the memory that the write logs then need."""
    data = os.urandom(40 * MIB)
    for index in range(7):
        (cluster.get_mount_path(0) / f"plate.{index}").write_bytes(data)
    for index in 3 * list(range(7)):
        is_intact = (cluster.get_mount_path(1) / f"plate.{index}").read_bytes() == data
        assert is_intact
    assert get_peak_resident_size(cluster, "mount-1") > 3 * MEMORY_LIMIT // 8
    write_small_files(cluster.get_mount_path(1), data[:400 * KIB])
    assert get_peak_resident_size(cluster, "mount-1") < MEMORY_LIMIT


def test_default_limit_grows_by_a_share_of_the_memory(start_cluster):
    """RLIMIT_DATA stands for the machine's memory. The hot data exceeds the resulting limit."""
    machine_size = 4096 * MIB
    default_limit = MEMORY_LIMIT + machine_size // 32
    cluster = start_cluster(mounts=1, metadata_servers=1)
    cluster.kill("mount-0", signal_number=signal.SIGTERM)
    mount_path = cluster.get_mount_path(0)
    process = cluster.start_child("prlimit", f"--data={machine_size}", ARENAFS, "mount", "--config",
                                  cluster.config_path, "--name", "mount-0", mount_path,
                                  cwd=cluster.directory)
    (cluster.directory / "run/mount-0.pid").write_text(f"{process.pid}\n")
    cluster.start()
    data = os.urandom(40 * MIB)
    paths = [mount_path / f"plate.{index}" for index in range(default_limit // len(data) + 1)]
    for path in paths:
        path.write_bytes(data)
    for path in 3 * paths:
        is_intact = path.read_bytes() == data
        assert is_intact
    write_small_files(mount_path, data[:400 * KIB])
    assert get_peak_resident_size(cluster, "mount-0") < default_limit


def test_many_writers_blocked_by_a_paused_array(cluster):
    data = os.urandom(MIB)
    paths = [cluster.get_mount_path(0) / f"frame.{index}" for index in range(600)]
    block_servers = cluster.get_names("block")
    started_files = []

    def write_frame(file):
        started_files.append(file)
        assert file.write(data) == len(data)

    with ExitStack() as stack, ThreadPoolExecutor(len(paths)) as executor:
        files = [stack.enter_context(open(path, "wb", 0)) for path in paths]
        cluster.pause(*block_servers)
        try:
            writes = [executor.submit(write_frame, file) for file in files]
            wait_until(lambda: len(started_files) == len(files), "every write has started")
            # A mount without backpressure reads every request in this time.
            time.sleep(1)
            assert not all(write.done() for write in writes)
        finally:
            cluster.resume(*block_servers)
        for write in writes:
            write.result()
    assert get_peak_resident_size(cluster, "mount-0") < MEMORY_LIMIT
    assert all((cluster.get_mount_path(1) / path.name).read_bytes() == data for path in paths)


def test_burst_of_first_writes(cluster):
    """The first write of a mount waits for the marker of syncfs, with the others queued."""
    data = os.urandom(100)
    paths = [cluster.get_mount_path(0) / f"log.{index}" for index in range(700)]
    barrier = threading.Barrier(len(paths) + 1, timeout=120)
    started_paths = []

    def write_log(path):
        with open(path, "wb", 0) as file:
            barrier.wait()
            barrier.wait()
            started_paths.append(path)
            assert file.write(data) == len(data)
        return (cluster.get_mount_path(1) / path.name).read_bytes()

    with ThreadPoolExecutor(len(paths)) as executor:
        contents = executor.map(write_log, paths)
        barrier.wait()
        cluster.pause("mount-0")
        try:
            barrier.wait()
            wait_until(lambda: len(started_paths) == len(paths), "every write has started")
        finally:
            cluster.resume("mount-0")
        assert list(contents) == [data] * len(paths)
    assert get_peak_resident_size(cluster, "mount-0") < MEMORY_LIMIT


def test_idle_handles_after_one_read_each(cluster):
    handle_count = 900
    data = os.urandom(2 * MIB)
    (cluster.get_mount_path(0) / "texture").write_bytes(data)
    assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > handle_count
    with ExitStack() as stack, mmap.mmap(-1, 900 * KIB) as buffer:
        for _ in range(handle_count):
            descriptor = os.open(cluster.get_mount_path(1) / "texture", os.O_RDONLY | os.O_DIRECT)
            stack.callback(os.close, descriptor)
            assert os.readv(descriptor, [buffer]) == len(buffer)
            assert buffer[:] == data[:len(buffer)]
    assert get_peak_resident_size(cluster, "mount-1") < MEMORY_LIMIT


def test_open_files_displace_caches_and_then_give_enfile(start_cluster):
    memory_limit = 32 * MIB
    cluster = start_cluster(mounts=1, metadata_servers=1)
    cluster.add_config_table("mount", memory_limit=f"{memory_limit // MIB}MiB")
    root = cluster.get_mount_path(0)
    data = os.urandom(12 * MIB)
    (root / "plate").write_bytes(data)
    for _ in range(3):
        assert len((root / "plate").read_bytes()) == len(data)
    initial_size = get_peak_resident_size(cluster, "mount-0")
    file_limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with ExitStack() as stack:
        resource.setrlimit(resource.RLIMIT_NOFILE, (file_limits[1], file_limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, file_limits)
        frame = stack.enter_context(open(root / "frame", "w+b", 0))

        def create_files(prefix):
            with pytest.raises(OSError) as failure:
                for index in range(5000):
                    assert len(files) < 5000
                    path = root / f"{prefix}.{index}"
                    files.append(stack.enter_context(open(path, "wb", 0)))
            assert failure.value.errno == errno.ENFILE and not path.exists()

        files = []
        with ThreadPoolExecutor(32) as executor:
            for index in range(32):
                (root / str(index)).mkdir()
            list(executor.map(create_files, [f"{index}/part" for index in range(32)]))
        assert len(files) > 2500
        assert get_peak_resident_size(cluster, "mount-0") - initial_size < memory_limit
        assert frame.write(data) == len(data)
        os.fsync(frame.fileno())
        is_intact = os.pread(frame.fileno(), len(data), 0) == data
        assert is_intact
    assert len((root / "frame").read_bytes()) == len(data)
