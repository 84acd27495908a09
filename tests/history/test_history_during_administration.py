"""Checks P1 to P4 while an administrator's commands run concurrently with the faults.

ARENAFS_SEED selects the workload, the faults and the commands, and ARENAFS_HISTORY_SECONDS the
length of each test.
"""

import os
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from fault_harness import MOUNT_COUNT, FaultHarness
from harness import Argument, Cluster, run_arenafs
from history_run import HistoryRun

MAX_COMMAND_INTERVAL_SECONDS = 2.0


def run_random_commands(cluster: Cluster, commands: list[tuple[Argument, ...]], seed: int,
                        is_stopped: threading.Event) -> Counter[tuple[Argument, ...]]:
    """Returns how often each command succeeded. During a fault, any of them may fail."""
    generator = random.Random(seed)
    success_counts: Counter[tuple[Argument, ...]] = Counter()
    while not is_stopped.wait(generator.uniform(0, MAX_COMMAND_INTERVAL_SECONDS)):
        command = generator.choice(commands)
        result = cluster.run_command(*command, check=False)
        assert result.returncode in (0, 1, 2), f"{command}: {result.stderr}"
        success_counts[command] += result.returncode == 0
    return success_counts


@pytest.mark.long
def test_history_during_administration(start_cluster: Callable[..., Cluster],
                                       scratch_directory: Path) -> None:
    seed = int(os.environ.get("ARENAFS_SEED", 1))
    duration_seconds = float(os.environ.get("ARENAFS_HISTORY_SECONDS", 300))
    generator = random.Random(seed)
    cluster = start_cluster(mounts=MOUNT_COUNT, size="2G")
    backup_directory = scratch_directory / "backups"
    backup_directory.mkdir()
    # The limits are never reached, so the history has no EDQUOT.
    commands: list[tuple[Argument, ...]] = [
        ("transfer-leadership", "--timeout", "20s"),
        ("backup", "create", backup_directory),
        ("quota", "set", "/", "--bytes", "1TB", "--inodes", 10**9),
        ("quota", "remove", "/"),
        ("scrub", "run")]

    @contextmanager
    def terminate_server() -> Iterator[None]:
        name = generator.choice([cluster.get_leader(), *cluster.get_names("block-")])
        cluster.kill(name, signal_number=signal.SIGTERM)
        yield

    is_stopped = threading.Event()
    with HistoryRun(scratch_directory / "history") as run, ThreadPoolExecutor() as executor:
        fault_harness = FaultHarness(cluster, run, seed)
        administration = executor.submit(run_random_commands, cluster, commands, seed, is_stopped)
        try:
            deadline = time.monotonic() + duration_seconds
            rounds = fault_harness.generate_rounds()
            while time.monotonic() < deadline:
                fault_harness.run_round(*next(rounds))
                fault_harness.run_round([terminate_server], generator.uniform(0, 1))
        finally:
            is_stopped.set()
        success_counts = administration.result()
        print(success_counts)
        fault_harness.stop_and_check()

    assert all(success_counts[command] > 0 for command in commands)
    # Both commands also compare the totals of every directory with its subtree.
    cluster.run_command("fsck")
    for backup_path in backup_directory.glob("*.backup"):
        run_arenafs("backup", "verify", backup_path)
