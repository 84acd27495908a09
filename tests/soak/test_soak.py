"""Runs checked load for a long time, and requires no violation and no leak.

ARENAFS_SOAK_SECONDS selects the length of a test, ARENAFS_SEED the workload and the faults, and
ARENAFS_HISTORY_MOUNTS the number of mounts.
"""

import os
import time
from contextlib import contextmanager
from functools import partial
from itertools import islice, repeat

import pytest
from fault_cluster import FaultCluster
from history_run import HistoryRun
from leak_checks import (ResourceMonitor, assert_connections_have_channels, assert_no_leaked_space,
                         count_array_connections, read_role, wait_for_closed_pipes)
from soak_harness import BLOCK_SERVER_COUNT, LONG_LIVED_REPLICA, MIN_MOUNT_COUNT, SoakHarness

pytestmark = pytest.mark.long


@pytest.fixture
def soak_cluster(create_cluster):
    cluster = create_cluster(cluster_type=FaultCluster)
    cluster.has_trash = True
    cluster.start(mounts=os.environ.get("ARENAFS_HISTORY_MOUNTS", MIN_MOUNT_COUNT), size="6G",
                  block_servers=BLOCK_SERVER_COUNT)
    # The LUNs return to their preferred servers between the rounds.
    cluster.set_timers(failback_delay="5s")
    return cluster


@contextmanager
def run_checked_load(cluster, seed):
    with HistoryRun(cluster.directory.parent / "history") as run:
        harness = SoakHarness(cluster, run, seed)
        yield harness
        harness.stop_and_check()
    cluster.run_command("scrub", "run", "--wait")
    cluster.run_command("fsck")
    assert_no_leaked_space(cluster)


def test_each_fault_twice(soak_cluster, seed):
    """Injects each fault together with others and alone."""
    with run_checked_load(soak_cluster, seed) as harness:
        fault_counts = list(map(len, harness.list_fault_categories()))
        for fault_round in islice(harness.generate_rounds(), max(fault_counts) + sum(fault_counts)):
            harness.run_round(*fault_round)


# Elections and fences free the state of a term or a generation, which would hide a leak in it.
@pytest.mark.parametrize("has_faults", [True, False], ids=["random_faults", "no_faults"])
def test_soak(soak_cluster, seed, has_faults):
    # The caches must be full after a quarter of the run. A lower limit has no room for the preload
    # library's tables.
    soak_cluster.add_config_table("mount", memory_limit="128MiB")
    with run_checked_load(soak_cluster, seed) as harness:
        rounds = harness.generate_rounds() if has_faults else repeat(([], 10))
        names = harness.long_lived_names if has_faults else soak_cluster.get_names()
        deadline = time.monotonic() + float(os.environ.get("ARENAFS_SOAK_SECONDS", 3600))
        server_names_by_port = harness.get_server_names_by_port()
        count_connections = partial(count_array_connections, soak_cluster, server_names_by_port)
        # The restarts of its peers change the number of a replica's accepted connections by 20.
        replica_port = int(soak_cluster.get_address(LONG_LIVED_REPLICA).rsplit(":", 1)[1])
        listening_ports = {LONG_LIVED_REPLICA: replica_port} if has_faults else {}
        with ResourceMonitor({name: soak_cluster.get_pid(name) for name in names},
                             partial(read_role, soak_cluster), count_connections,
                             listening_ports) as monitor:
            while time.monotonic() < deadline:
                harness.run_round(*next(rounds))
        leaks = monitor.list_leaks()
        for name in set(names).intersection(soak_cluster.get_names("mount-")):
            assert_connections_have_channels(soak_cluster, name, server_names_by_port)
    assert not leaks
    for name in set(names).intersection(soak_cluster.get_names("block-")):
        wait_for_closed_pipes(soak_cluster.get_pid(name))
    assert bool(soak_cluster.get_status()["fence_count"]) == has_faults
