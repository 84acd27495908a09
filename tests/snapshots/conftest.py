"""Fixtures for the tests of directory snapshots and the trash."""

import pytest

pytest.register_assert_rewrite("backup_cluster", "scrub_cluster", "stored_files")

from backup_cluster import BackupCluster  # noqa: E402


@pytest.fixture
def default_cluster(scratch_directory):
    """A running BackupCluster with 2 mounts and 128 MiB."""
    cluster = BackupCluster(scratch_directory / "cluster")
    cluster.has_trash = True
    try:
        cluster.start(mounts=2, size="128M", arena_size="4M")
        yield cluster
    finally:
        cluster.destroy()


@pytest.fixture
def cluster(default_cluster):
    """The same without a trash, so that only snapshots keep deleted data."""
    default_cluster.disable_trash()
    return default_cluster
