"""A mount has pages of a file only while no other mount can change it."""

import errno
import mmap
import multiprocessing
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import lmdb
import pytest

from fault_cluster import FaultCluster
from harness import wait_until
from system_calls import (PAGE_SIZE, expect_errno, open_descriptor, repeat_in_background,
                          requires_root)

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


def send_first_byte(descriptor: int) -> None:
    with open(os.devnull, "wb") as target:
        os.sendfile(target.fileno(), descriptor, 0, 1)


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
    def store_byte() -> None:
        with map_page(paths[0]) as mapping:
            mapping[PAGE_SIZE - 1] = 1
            copying.result()
            mapping.flush()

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
            storing = executor.submit(store_byte)
            time.sleep(1.5)
        storing.result()
    assert paths[1].read_bytes() == (b"s" * 1000).ljust(PAGE_SIZE - 1, b"\0") + b"\1"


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
        with expect_errno(errno.EIO):
            send_first_byte(descriptor)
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
        assert reader.exitcode == -9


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
