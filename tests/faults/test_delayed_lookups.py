"""A caller applies the reply to its lookup after a later lookup has found the directory elsewhere.

The kernel then moves the directory back, or gives ESTALE if a rename holds the locks for that.
"""

import contextlib
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import pytest

from fault_cluster import FaultCluster
from harness import wait_until
from system_calls import RENAME_EXCHANGE, open_descriptor, rename_with_flags, requires_root
from tcp_proxy import FORWARD, HOLD

# Longer than one attempt of the daemon to move a directory.
MOVE_SECONDS = 1.5

pytestmark = requires_root


class DelayedLookup:
    """A thread that opens queue/job on A, and receives the reply only in release_reply()."""

    def __init__(self, cluster: FaultCluster, executor: ThreadPoolExecutor,
                 library_name: str = "libreply_delay.so") -> None:
        self._executor = executor
        self._trigger_path = cluster.directory / "trigger"
        self._array = cluster.insert_proxies([0]).array
        cluster.preload_library(library_name, ["mount-0"],
                                cluster.directory / "proxies-0.toml",
                                ARENAFS_DELAY_TRIGGER=str(self._trigger_path))
        self.a, self.b = cluster.get_mount_paths()
        for name in ("tmp", "out", "queue/job", "done/job"):
            (self.b / name).mkdir(parents=True)

    def hold_reply(self) -> Future[None]:
        self._trigger_path.write_text(str((self.b / "queue/job").stat().st_ino))
        opening = self._executor.submit(
            lambda: os.close(os.open(self.a / "queue/job", os.O_DIRECTORY)))
        wait_until(lambda: self._trigger_path.read_text() == "", "the reply is held")
        return opening

    def hold_moves(self, name: str) -> None:
        """With libmove_delay.so, the daemon learns of a move only in release_reply()."""
        self._trigger_path.write_text(name)

    def release_reply(self) -> None:
        self._trigger_path.unlink(missing_ok=True)

    @contextlib.contextmanager
    def hold_rename_mutex(self) -> Iterator[None]:
        """A rename holds the kernel's mutex until the file's data is committed."""
        with open_descriptor(self.a / "tmp/frame", os.O_CREAT | os.O_WRONLY) as output:
            self._array.set_policy(HOLD)
            try:
                os.write(output, b"pixels")
                rename = self._executor.submit((self.a / "tmp/frame").rename, self.a / "out/frame")
                time.sleep(0.5)
                assert not rename.done()
                yield
            finally:
                self._array.set_policy(FORWARD)
            rename.result()


@pytest.fixture(name="lookup")
def prepare_lookup(start_cluster: Callable[..., FaultCluster]) -> Iterator[DelayedLookup]:
    with ThreadPoolExecutor() as executor:
        lookup = DelayedLookup(start_cluster(mounts=2), executor)
        yield lookup
        lookup.release_reply()


def test_directory_does_not_stay_at_the_location_of_a_late_reply(lookup: DelayedLookup) -> None:
    opening = lookup.hold_reply()
    (lookup.b / "queue/job").rename(lookup.b / "done/job")
    with open_descriptor(lookup.a / "done/job", os.O_DIRECTORY) as job:
        time.sleep(MOVE_SECONDS)
        lookup.release_reply()
        opening.result()
        assert os.stat("..", dir_fd=job).st_ino == (lookup.b / "done").stat().st_ino


def test_open_succeeds_after_a_late_reply_has_moved_the_directory(lookup: DelayedLookup) -> None:
    opening = lookup.hold_reply()
    (lookup.b / "queue/job").rename(lookup.b / "done/job")
    with open_descriptor(lookup.a / "done/job", os.O_DIRECTORY):
        time.sleep(MOVE_SECONDS)
        lookup.release_reply()
        opening.result()
        with lookup.hold_rename_mutex():
            os.close(os.open(lookup.a / "done/job", os.O_DIRECTORY))


def test_call_succeeds_after_the_kernel_has_refused_its_late_reply(lookup: DelayedLookup) -> None:
    """The repeated call finds another directory, which the kernel cannot move either."""
    (lookup.b / "pool/spare").mkdir(parents=True)
    with open_descriptor(lookup.a / "pool/spare", os.O_DIRECTORY):
        opening = lookup.hold_reply()
        (lookup.b / "queue/job").rename(lookup.b / "done/job")
        with open_descriptor(lookup.a / "done/job", os.O_DIRECTORY), lookup.hold_rename_mutex():
            (lookup.b / "queue/job").mkdir()
            rename_with_flags(lookup.b / "pool/spare", lookup.b / "queue/job", RENAME_EXCHANGE)
            lookup.release_reply()
            opening.result()


def test_lookup_keeps_the_entry_of_a_move_whose_end_is_delayed(
        start_cluster: Callable[..., FaultCluster]) -> None:
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        lookup = DelayedLookup(start_cluster(mounts=2), executor, "libmove_delay.so")
        stack.callback(lookup.release_reply)
        a, b = lookup.a, lookup.b

        def wait_for_path(descriptor: int, name: str) -> None:
            wait_until(lambda: os.readlink(f"/proc/self/fd/{descriptor}") == str(a / name),
                       f"descriptor={descriptor} has the path {name}")

        first = stack.enter_context(open_descriptor(a / "queue/job", os.O_DIRECTORY))
        lookup.hold_moves("shot")
        with lookup.hold_rename_mutex():
            (b / "queue/job").rename(b / "done/shot")
            time.sleep(MOVE_SECONDS)
        wait_for_path(first, "done/shot")
        second = stack.enter_context(open_descriptor(a / "done/shot", os.O_DIRECTORY))
        lookup.release_reply()
        (b / "done/shot").rename(b / "out/shot")
        wait_for_path(first, "out/shot")
        wait_for_path(second, "out/shot")
