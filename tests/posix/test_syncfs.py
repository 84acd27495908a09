"""syncfs commits the writes of open files, or gives an error."""

import contextlib
import ctypes
import errno
import mmap
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from fault_cluster import FaultCluster
from harness import get_process_state, wait_until
from system_calls import call_libc, map_shared
from tcp_proxy import FORWARD, HOLD

pytestmark = [pytest.mark.skipif(os.geteuid() != 0, reason="the daemon needs capabilities"),
              pytest.mark.parametrize("kernel_features", ["native", "baseline"], indirect=True)]


def sync_mount(path: Path) -> None:
    descriptor = os.open(path, os.O_DIRECTORY)
    try:
        call_libc("syncfs", descriptor)
    finally:
        os.close(descriptor)


def test_syncfs_publishes_each_write_beside_other_writers(mounts: list[Path]) -> None:
    a, b = mounts
    is_done = threading.Event()

    def write_continuously() -> None:
        with open(a / "log", "wb", 0) as file:
            while not is_done.is_set():
                file.write(b"x")

    def write_and_sync(mode: str) -> None:
        with open(a / mode, mode, 0) as file:
            for size in range(1, 21):
                file.write(b"x")
                call_libc("syncfs", file.fileno())
                assert (b / mode).stat().st_size == size

    with ThreadPoolExecutor(4) as executor:
        writer = executor.submit(write_continuously)
        try:
            list(executor.map(write_and_sync, ["wb", "w+b", "ab"]))
        finally:
            is_done.set()
        writer.result()


def test_syncfs_waits_for_the_array(cluster: FaultCluster, paths: list[Path]) -> None:
    data = os.urandom(1 << 18)
    with open(paths[0], "wb", 0) as file, ThreadPoolExecutor(1) as executor:
        with cluster.pause_processes(*cluster.get_names("block-")):
            file.write(data)
            call = executor.submit(sync_mount, paths[0].parent)
            has_waited = not wait([call], timeout=0.5).done
        call.result()
        assert has_waited
        assert paths[1].read_bytes() == data


def test_syncfs_fails_without_a_lease_and_after_a_fence(cluster: FaultCluster) -> None:
    network = cluster.insert_proxies([0])
    path = cluster.get_mount_path(0)
    descriptor = os.open(path / "file", os.O_WRONLY | os.O_CREAT)
    try:
        os.write(descriptor, b"first")
        network.store.set_policy(HOLD)
        os.write(descriptor, b"second")
        for _ in range(2):
            with pytest.raises(OSError) as failure:
                call_libc("syncfs", descriptor)
            assert failure.value.errno == errno.EIO
        cluster.wait_for_confirmed_fences(["mount-0"])
        network.store.set_policy(FORWARD)
        cluster.wait_until_writable(0)
        with pytest.raises(OSError):
            sync_mount(path)
        sync_mount(path)
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def test_syncfs_fails_while_stores_wait_for_a_lease(cluster: FaultCluster) -> None:
    network = cluster.insert_proxies([0])
    path = cluster.get_mount_path(0) / "file"
    path.write_bytes(bytes(mmap.PAGESIZE))
    descriptor = os.open(path, os.O_RDWR)
    address = map_shared(descriptor, mmap.PAGESIZE)
    try:
        # memset releases the GIL, which the proxies need to serve the page fault.
        ctypes.memset(address, 1, 1)
        network.store.set_policy(HOLD)
        ctypes.memset(address, 2, 1)
        # The call ends with the lease.
        with pytest.raises(OSError):
            path.with_name("directory").mkdir()
        with pytest.raises(OSError):
            call_libc("syncfs", descriptor)
    finally:
        cluster.kill("mount-0")
        call_libc("munmap", address, ctypes.c_size_t(mmap.PAGESIZE))
        with contextlib.suppress(OSError):
            os.close(descriptor)


def test_written_mount_can_be_unmounted(cluster: FaultCluster, paths: list[Path]) -> None:
    process_id = cluster.get_pid("mount-0")
    paths[0].write_bytes(b"data")
    subprocess.run(["umount", paths[0].parent], check=True)
    wait_until(lambda: get_process_state(process_id) in "XZ", "the daemon exited")
