"""P2: the kernel's cache is not stale after a pause at a reply that fills it."""

import errno
import os
import signal
import sys
import time

import pytest

from file_agent import FileAgent
from harness import get_process_state, get_thread_states, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/proc/self/stack"),
                                reason="a mount that cannot read /proc/PID/stack sets no timeouts")

# Every timeout has reached several kernel ticks by then.
WARMUP_SECONDS = 0.5


def replace_directory(root):
    (root / "shot").rename(root / "old")
    (root / "shot").mkdir()
    (root / "shot/frame").touch()


class PausedReader:
    """A process on mount 0 that repeats a stat of `path`, relative to its directory."""

    def __init__(self, cluster, path):
        self.cluster = cluster
        self._path = path
        self.other_root = cluster.get_mount_path(1) / "show"
        self._trigger_path = cluster.directory / "trigger"
        self._flag_path = cluster.directory / "changed"
        cluster.preload_library("libreply_pause.so", ["mount-0"],
                                ARENAFS_PAUSE_TRIGGER=str(self._trigger_path))
        (self.other_root / "shot").mkdir(parents=True)
        (self.other_root / "shot/frame").touch()
        self.agent = FileAgent(cluster)
        self.pid = self.agent.run_call("getpid")
        self.agent.run_call("chdir", cluster.get_mount_path(0) / "show")
        self.agent.start_call("poll_status", path, self._flag_path)
        time.sleep(WARMUP_SECONDS)

    def pause_daemon(self, moment, kind, path, continued_pid=0):
        """The arguments are those of reply_pause.cc, with a path in place of the inode."""
        if kind == "attributes":
            self.cluster.require_cached_directory_attributes()
        staged_path = self._trigger_path.with_suffix(".staged")
        inode_id = (self.other_root / path).stat().st_ino
        staged_path.write_text(f"{moment} {kind} {inode_id} {continued_pid}")
        staged_path.rename(self._trigger_path)
        wait_until(lambda: "T" in get_thread_states(self.cluster.get_pid("mount-0")),
                   "the daemon sent a timeout")

    def apply_change(self, change):
        change(self.other_root)
        self._flag_path.touch()

    def check_result(self):
        outcome = self.agent.wait_for_outcome()
        # The pause can outlast the membership lease.
        if outcome.error_number == errno.EIO:
            self.cluster.wait_until_writable(0)
            outcome = self.agent.try_call("stat", self._path)
        expected = (self.other_root / self._path).stat()
        assert outcome.error_number == 0
        assert outcome.value[:2] == [expected.st_mode, expected.st_ino]


each_cached_item = pytest.mark.parametrize("kind", ["entry", "attributes"])


@pytest.mark.plain_mount
@each_cached_item
def test_daemon_paused_before_its_reply(start_cluster, kind):
    reader = PausedReader(start_cluster(mounts=2), "shot")
    reader.pause_daemon("before", kind, "shot")
    reader.apply_change(replace_directory)
    reader.cluster.resume("mount-0")
    reader.check_result()


@pytest.mark.plain_mount
@each_cached_item
def test_daemon_and_caller_frozen_after_a_reply(start_cluster, kind):
    reader = PausedReader(start_cluster(mounts=2), "shot")
    reader.pause_daemon("after", kind, "shot")
    os.kill(reader.pid, signal.SIGSTOP)
    reader.apply_change(replace_directory)
    time.sleep(10)
    # The caller runs first, as it can after a pause of the whole machine.
    os.kill(reader.pid, signal.SIGCONT)
    time.sleep(0.1)
    reader.cluster.resume("mount-0")
    reader.check_result()


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2,
                    reason="occupies one CPU with a real-time process")
@pytest.mark.plain_mount
@each_cached_item
def test_caller_that_wakes_after_the_lease_has_ended(start_cluster, kind):
    """The kernel starts a timeout when the caller wakes. No signal can delay that, but a
    process of higher priority on the caller's CPU does, as a pause of the machine would."""
    cluster = start_cluster(mounts=2)
    reader = PausedReader(cluster, "shot/frame")
    *other_cpus, cpu = os.sched_getaffinity(0)
    for thread_id in os.listdir(f"/proc/{cluster.get_pid('mount-0')}/task"):
        os.sched_setaffinity(int(thread_id), other_cpus)
    spinner = cluster.start_child(sys.executable, "-c", "while True: pass")
    spinner.send_signal(signal.SIGSTOP)
    wait_until(lambda: get_process_state(spinner.pid) == "T", "the spinner stopped")
    for priority, pid in enumerate([reader.pid, spinner.pid], start=1):
        os.sched_setaffinity(pid, [cpu])
        try:
            os.sched_setscheduler(pid, os.SCHED_FIFO, os.sched_param(priority))
        except PermissionError:
            pytest.skip("real-time scheduling is not permitted")

    reader.pause_daemon("after", kind, "shot", spinner.pid)
    reader.apply_change(replace_directory)
    assert get_process_state(reader.pid) == "R"
    spinner.kill()
    cluster.resume("mount-0")
    reader.check_result()
