"""Fixtures for the tests of directory snapshots."""

import pytest

pytest.register_assert_rewrite("backup_cluster", "scrub_cluster", "stored_files")

from backup_cluster import BackupCluster  # noqa: E402


@pytest.fixture
def cluster(scratch_directory):
    """A running BackupCluster with 2 mounts and 128 MiB."""
    cluster = BackupCluster(scratch_directory / "cluster")
    try:
        cluster.start(mounts=2, size="128M", arena_size="4M")
        yield cluster
    finally:
        cluster.destroy()
