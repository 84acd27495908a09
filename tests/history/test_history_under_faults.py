"""Checks P1 to P4 on histories from real mounts.

ARENAFS_SEED selects the workload and the fault schedule, ARENAFS_HISTORY_SECONDS the length of the
long test, ARENAFS_HISTORY_MOUNTS the number of mounts, and ARENAFS_HISTORY_DIRECTORY a new
directory that keeps the history of one test.
"""

import os
import time
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path

import pytest
from fault_harness import MOUNT_COUNT, FaultHarness
from harness import Cluster
from history_run import HistoryRun


@pytest.fixture
def fault_harness(start_cluster: Callable[..., Cluster],
                  scratch_directory: Path) -> Iterator[FaultHarness]:
    mount_count = int(os.environ.get("ARENAFS_HISTORY_MOUNTS", MOUNT_COUNT))
    cluster = start_cluster(mounts=mount_count, size="2G")
    directory = os.environ.get("ARENAFS_HISTORY_DIRECTORY", scratch_directory / "history")
    with HistoryRun(Path(directory)) as run:
        yield FaultHarness(cluster, run, seed=int(os.environ.get("ARENAFS_SEED", 1)))


def test_history_without_faults(fault_harness: FaultHarness) -> None:
    fault_harness.run_round([], duration_seconds=5)
    assert fault_harness.stop_and_check()["unknown_outcome_count"] == 0


def test_history_under_each_fault(fault_harness: FaultHarness) -> None:
    for faults, duration_seconds in islice(fault_harness.generate_rounds(), 7):
        fault_harness.run_round(faults, duration_seconds)
    assert fault_harness.stop_and_check()["unknown_outcome_count"] > 0


@pytest.mark.long
def test_long_history_under_faults(fault_harness: FaultHarness) -> None:
    deadline = time.monotonic() + float(os.environ.get("ARENAFS_HISTORY_SECONDS", 1800))
    rounds = fault_harness.generate_rounds()
    while time.monotonic() < deadline:
        fault_harness.run_round(*next(rounds))
    assert fault_harness.stop_and_check()["unknown_outcome_count"] > 0
    assert {"expired_lease", "outage"} <= fault_harness.fault_counts.keys()
