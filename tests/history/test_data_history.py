"""Checks both histories during failovers, with the preload library, mappings and snapshots.

test_history_under_faults.py describes the environment variables.
"""

import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from data_run import DataRun
from fault_harness import LEASE_SECONDS, MOUNT_COUNT
from history_run import HistoryRun
from machine_harness import MachineHarness, ProxiedCluster


@pytest.fixture
def harness(create_cluster: Callable[..., ProxiedCluster],
            scratch_directory: Path) -> Iterator[MachineHarness]:
    cluster = create_cluster(cluster_type=ProxiedCluster)
    cluster.start(mounts=os.environ.get("ARENAFS_HISTORY_MOUNTS", MOUNT_COUNT), size="2G")
    cluster.set_timers(failback_delay="2s")
    cluster.insert_block_server_proxies()
    cluster.run_command("scrub", "set", "--interval", 10)
    directory = Path(os.environ.get("ARENAFS_HISTORY_DIRECTORY", scratch_directory / "history"))
    with HistoryRun(directory) as run, DataRun(cluster, directory / "data") as data_run:
        yield MachineHarness(cluster, run, data_run, seed=int(os.environ.get("ARENAFS_SEED", 1)))
    assert cluster.run_json_command("scrub", "findings") == []
    cluster.run_command("fsck")


def test_failover_and_takeover_cause_no_error(harness: MachineHarness) -> None:
    for fault in (harness.kill_programs, harness.kill_owner_and_leader, harness.take_over_mounts):
        harness.run_round([fault], duration_seconds=1)
    harness.stop_and_check()


@pytest.mark.long
@pytest.mark.parametrize("list_faults", [MachineHarness.list_harmless_faults,
                                         MachineHarness.list_node_faults], ids=["servers", "nodes"])
def test_each_machine_failure(harness: MachineHarness, list_faults: Callable[..., list]) -> None:
    for fault in list_faults(harness):
        harness.run_round([fault], duration_seconds=LEASE_SECONDS + 3)
    harness.stop_and_check()


@pytest.mark.long
@pytest.mark.parametrize("is_full", [False, True], ids=["spare_space", "full_trash"])
def test_long_data_history(harness: MachineHarness, is_full: bool) -> None:
    if is_full:
        harness.fill_volume_with_trash()
    deadline = time.monotonic() + float(os.environ.get("ARENAFS_HISTORY_SECONDS", 600))
    rounds = harness.generate_rounds()
    while time.monotonic() < deadline:
        harness.run_round(*next(rounds))
    harness.stop_and_check()
