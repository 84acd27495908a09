"""Takeovers that succeed, fail or are abandoned at random points lose nothing."""

import os
import random
import signal
import time
from collections.abc import Callable
from contextlib import suppress

import pytest

from checked_load import CheckedLoad
from fault_cluster import MIB, FaultCluster
from harness import TIMEOUT_SECONDS, Cluster, get_process_state, wait_until
from system_calls import requires_root, run_in_parallel
from takeovers import can_still_fail, list_successor_ids, pause_process, start_takeover, take_over

pytestmark = requires_root

ROUND_COUNT = 12


def interrupt_takeover(cluster: Cluster, generator: random.Random) -> None:
    """Pauses the new daemon, and kills it unless it has taken the mount."""
    known_count = len(list_successor_ids(cluster))
    command = start_takeover(cluster)
    while len(successor_ids := list_successor_ids(cluster)) == known_count:
        assert command.poll() is None, command.communicate()
    successor_id = successor_ids[-1]
    time.sleep(generator.uniform(0, 0.5) ** 2)
    if generator.random() < 0.2:
        command.kill()
    pause_process(successor_id)
    is_killed = False
    with suppress(FileNotFoundError):
        is_killed = can_still_fail(successor_id)
    failure_count = cluster.read_log("mount-0").count("after a failed takeover")
    os.kill(successor_id, signal.SIGKILL if is_killed else signal.SIGCONT)
    output = command.communicate(timeout=TIMEOUT_SECONDS)[0]
    print(f"is_killed={is_killed}: {output}")
    if is_killed:
        assert command.returncode != 0
        wait_until(lambda: cluster.read_log("mount-0").count("after a failed takeover")
                   > failure_count, "the old daemon has continued")


@pytest.mark.parametrize("is_baseline", [False, True])
def test_interrupted_takeovers_lose_nothing(start_cluster: Callable[..., Cluster],
                                            start_load: Callable[..., CheckedLoad],
                                            monkeypatch: pytest.MonkeyPatch,
                                            is_baseline: bool) -> None:
    if is_baseline:
        monkeypatch.setenv("ARENAFS_BASELINE_KERNEL", "1")
    cluster = start_cluster()
    load = start_load(cluster)
    seed = random.randrange(1 << 32)
    print(f"seed={seed}")
    generator = random.Random(seed)
    for _ in range(ROUND_COUNT // 2):
        load.wait_for_progress()
        interrupt_takeover(cluster, generator)
        take_over(cluster)
    load.stop_and_check()


def test_writer_that_outruns_the_array_allows_a_takeover(
        create_cluster: Callable[..., FaultCluster]) -> None:
    cluster = create_cluster(cluster_type=FaultCluster)
    cluster.start(mounts=1, size="2G")
    cluster.enable_disk_limits()
    for name in cluster.get_names("block-"):
        cluster.limit_disk(name, 20 * MIB)
    path = cluster.get_mount_path(0) / "frame"
    writer = cluster.start_child("dd", "if=/dev/zero", f"of={path}", "bs=1M")
    wait_until(lambda: path.exists() and path.stat().st_size > 100 * MIB, "writes are waiting")
    daemon_id = take_over(cluster)
    assert writer.poll() is None
    # The old daemon can still be in execve(2), and the new one cannot commit, so it needs SIGKILL.
    cluster.kill(*cluster.get_names("block-"))
    cluster.stop()
    assert get_process_state(daemon_id) in "XZ"


@pytest.mark.long
def test_unused_inodes_are_not_transferred(cluster: Cluster) -> None:
    def create_files(index: int) -> None:
        (cluster.get_mount_path(0) / str(index)).mkdir()
        for number in range(7000):
            os.mknod(cluster.get_mount_path(0) / f"{index}/{number}")

    run_in_parallel(create_files, range(30))
    for _ in range(2):
        take_over(cluster)
        assert cluster.read_log("mount-0").count("pruning the kernel's cache") == 1
