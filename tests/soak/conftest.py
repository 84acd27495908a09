"""Fixtures for the soak tests."""

import os
import sys
from pathlib import Path

import pytest

sys.path += [str(Path(__file__).resolve().parents[1] / name)
             for name in ("backup", "operations", "scrub")]
pytest.register_assert_rewrite("backup_cluster", "leak_checks", "scrub_cluster", "soak_harness")

from backup_cluster import BackupCluster  # noqa: E402
from fault_harness import MOUNT_COUNT  # noqa: E402


@pytest.fixture
def seed():
    return int(os.environ.get("ARENAFS_SEED", 1))


@pytest.fixture
def soak_cluster(scratch_directory):
    """A running BackupCluster with ARENAFS_HISTORY_MOUNTS mounts and 2 GiB."""
    cluster = BackupCluster(scratch_directory / "cluster")
    try:
        cluster.start(mounts=os.environ.get("ARENAFS_HISTORY_MOUNTS", MOUNT_COUNT), size="2G")
        yield cluster
    finally:
        cluster.destroy()
