"""Takeovers that succeed, fail or are abandoned at random points lose nothing."""

import os
import random
import signal
import time
from collections.abc import Callable
from contextlib import suppress

import pytest

from checked_load import CheckedLoad
from harness import TIMEOUT_SECONDS, Cluster, get_thread_states, wait_until
from system_calls import requires_root
from takeovers import can_still_fail, list_successor_ids, start_takeover, take_over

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
    os.kill(successor_id, signal.SIGSTOP)
    wait_until(lambda: get_thread_states(successor_id).isdisjoint("RS"), "the daemon has stopped")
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
