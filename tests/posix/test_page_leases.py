"""A mount has pages of a file only while no other mount can change it."""

import errno
import fcntl
import mmap
import multiprocessing
import os
import resource
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import lmdb
import pytest

import tcp_proxy
from event_counts import read_event_count
from fault_cluster import FaultCluster
from harness import TIMEOUT_SECONDS, wait_until
from system_calls import (FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE, PAGE_SIZE, allocate_range,
                          expect_errno, open_descriptor, repeat_in_background, requires_root)

pytestmark = [requires_root,
              pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)]


@contextmanager
def map_page(path: Path, is_writable: bool = True) -> Iterator[mmap.mmap]:
    with (open_descriptor(path, os.O_RDWR if is_writable else os.O_RDONLY) as descriptor,
          mmap.mmap(descriptor, PAGE_SIZE,
                    access=mmap.ACCESS_WRITE if is_writable else mmap.ACCESS_READ) as mapping):
        yield mapping


def write_first_byte(path: Path, value: int) -> None:
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, bytes([value]), 0)


def send_first_byte(descriptor: int) -> bytes:
    """Some kernels load no page for this, unless the handle is buffered."""
    with open(os.memfd_create("copy"), "rb", 0) as target:
        os.sendfile(target.fileno(), descriptor, 0, 1)
        return os.pread(target.fileno(), 1, 0)


def load_first_page(descriptor: int) -> None:
    """Causes a page fault inside a system call, which gives EFAULT instead of SIGBUS."""
    with (mmap.mmap(descriptor, 1, access=mmap.ACCESS_COPY) as mapping,
          open(os.memfd_create("copy"), "wb", 0) as target):
        os.write(target.fileno(), mapping)


@pytest.mark.parametrize("is_writable", [False, True])
def test_mapping_shows_a_remote_write_without_a_call(paths: list[Path], is_writable: bool) -> None:
    paths[0].write_bytes(bytes(PAGE_SIZE))
    with map_page(paths[0], is_writable) as mapping:
        for value in range(1, 50):
            write_first_byte(paths[1], value)
            assert mapping[0] == value


def test_mapping_shows_a_remote_write_beside_local_truncations(paths: list[Path]) -> None:
    def resize_file(_index: int) -> None:
        for page_count in (2, 1):
            os.truncate(paths[0], page_count * PAGE_SIZE)

    paths[0].write_bytes(bytes(PAGE_SIZE))
    with map_page(paths[0]) as mapping, repeat_in_background(resize_file):
        for value in range(1, 50):
            write_first_byte(paths[1], value)
            assert mapping[0] == value


def test_mappings_of_two_mounts_share_their_stores_without_a_lock(paths: list[Path]) -> None:
    paths[0].write_bytes(bytes(PAGE_SIZE))
    with map_page(paths[0]) as first, map_page(paths[1]) as second:
        for _ in range(25):
            first[0] += 1
            second[0] += 1
    assert paths[0].read_bytes()[0] == 50


def test_page_faults_do_not_keep_the_lease_of_a_slow_mount(cluster: FaultCluster,
                                                           paths: list[Path]) -> None:
    def wait_for_remote_write() -> None:
        with map_page(paths[0]) as mapping:
            mapping[1] = 1
            has_stored.set()
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while mapping[0] == 0:
                assert time.monotonic() < deadline

    cluster.preload_library("liblock_pass_delay.so", ["mount-0"])
    paths[0].write_bytes(bytes(PAGE_SIZE))
    has_stored = multiprocessing.Event()
    reader = multiprocessing.Process(target=wait_for_remote_write)
    reader.start()
    try:
        assert has_stored.wait(TIMEOUT_SECONDS)
        write_first_byte(paths[1], 1)
        reader.join(TIMEOUT_SECONDS)
        assert reader.exitcode == 0
    finally:
        reader.kill()
        reader.join()
    assert paths[1].read_bytes()[:2] == b"\1\1"
    # The wait for the lock reaches its maximum within 120 rounds, each of which drops the page.
    assert read_event_count(cluster, "fuse.pages_invalidated") < 300


def test_shared_lease_needs_no_log_entry(cluster: FaultCluster, mounts: list[Path]) -> None:
    def get_applied_index() -> int:
        return int(cluster.get_server(cluster.get_leader())["applied_index"])

    file_count = 100
    for index in range(file_count):
        (mounts[1] / str(index)).write_bytes(b"x" * PAGE_SIZE)
    initial_index = get_applied_index()
    for index in range(file_count):
        with map_page(mounts[0] / str(index), is_writable=False) as mapping:
            assert mapping[:1] == b"x"
    # The scrubber and the release of arenas add a few entries.
    assert get_applied_index() - initial_index < file_count // 2


def test_info_lists_the_exclusive_lease(cluster: FaultCluster, paths: list[Path]) -> None:
    paths[0].write_bytes(bytes(PAGE_SIZE))
    with map_page(paths[0]) as mapping:
        mapping[0] = 1
        locks = cluster.run_json_command("info", paths[0])["locks"]
    assert [(lock["member"], lock["kind"]) for lock in locks] == [("mount-0", "page_lease")]


@pytest.mark.parametrize("is_writable", [False, True])
def test_lease_outlasts_an_election(cluster: FaultCluster, paths: list[Path],
                                    is_writable: bool) -> None:
    paths[0].write_bytes(bytes(PAGE_SIZE))
    with map_page(paths[0], is_writable) as mapping:
        assert mapping[0] == 0
        cluster.kill(cluster.get_leader())
        write_first_byte(paths[1], 1)
        assert mapping[0] == 1


def test_resumed_mount_reads_no_stale_page(cluster: FaultCluster, paths: list[Path]) -> None:
    paths[0].write_bytes(bytes(PAGE_SIZE))
    with (open_descriptor(paths[0], os.O_RDONLY) as descriptor, ThreadPoolExecutor() as executor,
          map_page(paths[0], is_writable=False) as mapping):
        assert mapping[0] == 0
        with cluster.pause_processes("mount-0"):
            write_first_byte(paths[1], 1)
            reading = executor.submit(os.pread, descriptor, 1, 0)
            time.sleep(0.2)
        with suppress(OSError):
            assert reading.result() == b"\1"
        cluster.wait_until_writable(0)
        os.fstat(descriptor)
        assert mapping[0] == 1


def test_copy_keeps_a_store_through_a_concurrent_open(cluster: FaultCluster,
                                                      paths: list[Path]) -> None:
    def increment_counter() -> bytes:
        """Stores until the copy has returned, and returns the expected value."""
        count = 0
        with map_page(paths[0]) as mapping:
            while count == 0 or not copying.done():
                count += 1
                mapping[-8:] = (int.from_bytes(mapping[-8:]) + 1).to_bytes(8)
            mapping.flush()
        return count.to_bytes(8)

    source_path = paths[0].with_name("source")
    source_path.write_bytes(b"s" * 1000)
    paths[0].write_bytes(bytes(PAGE_SIZE))
    with (open_descriptor(source_path, os.O_RDONLY) as source, ThreadPoolExecutor() as executor,
          open_descriptor(paths[0], os.O_WRONLY) as target,
          open_descriptor(paths[1], os.O_WRONLY) as lease_holder):
        os.pwrite(lease_holder, b"\0", 0)
        # The copy waits for the write lease.
        with cluster.pause_processes("mount-1"):
            copying = executor.submit(os.copy_file_range, source, target, 1000, 0, 0)
            time.sleep(0.3)
            storing = executor.submit(increment_counter)
            time.sleep(0.3)
        counter = storing.result()
    assert paths[1].read_bytes() == (b"s" * 1000).ljust(PAGE_SIZE - 8, b"\0") + counter


@contextmanager
def stall_writer(cluster: FaultCluster, path: Path) -> Iterator[None]:
    """The mount of `path` keeps its write lease, because no LUN accepts its data."""
    servers = cluster.get_names("block-")
    cluster.enable_disk_stalls(*servers)
    path.write_bytes(bytes(PAGE_SIZE))
    with (open_descriptor(path, os.O_WRONLY) as descriptor,
          cluster.stall_disks(*servers, min_byte_count=256 * 1024, is_call_required=False)):
        os.pwrite(descriptor, b"n" * 512 * 1024, 0)
        yield


def test_load_behind_a_stalled_writer_times_out(cluster: FaultCluster, paths: list[Path]) -> None:
    config_path = cluster.directory / "short-timeout.toml"
    config_path.write_text(cluster.config_path.read_text() + '[timers]\noperation_timeout = "8s"\n')
    cluster.restart_mounts([0], config_path)
    with stall_writer(cluster, paths[1]), open_descriptor(paths[0], os.O_RDONLY) as descriptor:
        with expect_errno(errno.EFAULT):
            load_first_page(descriptor)
        assert "returning EIO: no page lease" in cluster.read_log("mount-0")
        try:
            # A direct read needs no page lease, and returns the committed byte.
            assert send_first_byte(descriptor) == b"\0"
            assert "ARENAFS_BASELINE_KERNEL" not in os.environ
        except OSError as error:
            assert error.errno == errno.EIO
    assert paths[0].read_bytes()[:1] == b"n"


def test_page_fault_behind_a_stalled_writer_can_be_killed(cluster: FaultCluster,
                                                          paths: list[Path]) -> None:
    def load_byte() -> None:
        with map_page(paths[0], is_writable=False) as mapping:
            # Without readahead, the thread itself waits for the READ.
            mapping.madvise(mmap.MADV_RANDOM)
            assert mapping[0] >= 0

    with stall_writer(cluster, paths[1]):
        reader = multiprocessing.Process(target=load_byte)
        reader.start()
        time.sleep(1)
        reader.kill()
        # The operation timeout is 60 s.
        reader.join(30)
        assert reader.exitcode == -signal.SIGKILL


def run_on_both_mounts(function: Callable[[int], None]) -> None:
    """Uses processes, because a page fault keeps Python's global lock."""
    processes = [multiprocessing.Process(target=function, args=(index,)) for index in range(2)]
    for process in processes:
        process.start()
    for process in processes:
        process.join(TIMEOUT_SECONDS)
        process.kill()
    assert [process.exitcode for process in processes] == [0, 0]


@pytest.mark.parametrize("uses_write", [False, True])
def test_crossed_copies_from_mappings_complete(cluster: FaultCluster, mounts: list[Path],
                                               uses_write: bool) -> None:
    def copy_repeatedly(index: int) -> None:
        with (open(mounts[index] / str(index), "r+b", 0) as file,
              open(mounts[index] / str(1 - index), "r+b", 0) as source_file,
              mmap.mmap(file.fileno(), 0) as target, mmap.mmap(source_file.fileno(), 0) as source):
            start_barrier.wait()
            end_time = time.monotonic() + 3
            while time.monotonic() < end_time:
                if uses_write:
                    assert os.pwrite(file.fileno(), source, 0) == len(source)
                    target[0] = 1
                    assert os.pwritev(file.fileno(), [source], 0) == len(source)
                    target[0] = 1
                else:
                    memoryview(target)[:] = memoryview(source)

    proxies = cluster.insert_proxies([0, 1])
    for index in range(2):
        (mounts[0] / str(index)).write_bytes(bytes(16 * PAGE_SIZE))
    # A lease then takes longer than the minimum time for which another is kept.
    proxies.store.set_policy(tcp_proxy.Policy(delay_seconds=0.005))
    start_barrier = multiprocessing.Barrier(2)
    run_on_both_mounts(copy_repeatedly)


def test_load_without_the_array_gives_way_to_a_writer(cluster: FaultCluster,
                                                      paths: list[Path]) -> None:
    proxies = cluster.insert_proxies([0])
    paths[1].write_bytes(bytes(PAGE_SIZE))
    with open_descriptor(paths[0], os.O_RDONLY) as descriptor, ThreadPoolExecutor() as executor:
        proxies.array.set_policy(tcp_proxy.BLACK_HOLE)
        loading = executor.submit(load_first_page, descriptor)
        time.sleep(0.5)
        write_first_byte(paths[1], 1)
        assert not loading.done()
        proxies.array.set_policy(tcp_proxy.FORWARD)
        loading.result()


def test_fence_beside_hole_punches_and_faults_ends_the_lease(cluster: FaultCluster,
                                                             paths: list[Path]) -> None:
    def change_page(index: int) -> None:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with (suppress(OSError), open_descriptor(paths[0], os.O_RDWR) as descriptor,
              mmap.mmap(descriptor, PAGE_SIZE) as mapping):
            end_time = time.monotonic() + 0.6
            while time.monotonic() < end_time:
                if index == 0:
                    allocate_range(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 100, 100)
                else:
                    mapping[index] = 1

    paths[0].write_bytes(b"x" * PAGE_SIZE)
    for _ in range(8):
        processes = [multiprocessing.Process(target=change_page, args=(index,))
                     for index in range(3)]
        for process in processes:
            process.start()
        time.sleep(0.3)
        cluster.run_command("fence", "mount-0")
        for process in processes:
            process.join(30)
            assert process.exitcode in (0, -signal.SIGBUS)
        cluster.wait_until_writable(0)


@pytest.mark.long
def test_lease_is_no_lock_range(paths: list[Path]) -> None:
    paths[0].write_bytes(bytes(PAGE_SIZE))
    with open(paths[0], "r+b") as file, map_page(paths[1]) as mapping:
        assert mapping[0] == 0
        for index in range(10_000):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, 2 * index)
        file.truncate(2 * PAGE_SIZE)


def commit_lmdb_key(path: Path, key: bytes) -> bool:
    with suppress(lmdb.Error), lmdb.open(str(path)) as database:
        with database.begin(write=True) as transaction:
            return bool(transaction.put(key, b"done"))
    return False


def test_lmdb_database_is_used_by_one_mount_at_a_time(paths: list[Path]) -> None:
    with lmdb.open(str(paths[0])) as database:
        with pytest.raises(lmdb.Error, match=os.strerror(errno.ENOLCK)):
            lmdb.open(str(paths[1]))
        with database.begin(write=True) as transaction:
            transaction.put(b"first", b"done")
    wait_until(lambda: commit_lmdb_key(paths[1], b"second"), "A has closed the database")
    wait_until(lambda: commit_lmdb_key(paths[0], b"third"), "B has closed the database")
    with lmdb.open(str(paths[1]), readonly=True, lock=False) as database:
        assert database.stat()["entries"] == 3
