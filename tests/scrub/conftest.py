"""Fixtures for the scrubber's tests."""

import pytest

pytest.register_assert_rewrite("file_agent", "scrub_cluster", "stored_files")

from scrub_cluster import ScrubCluster  # noqa: E402


@pytest.fixture
def start_cluster(scratch_directory):
    """Returns a function that starts the ScrubCluster. Its keywords are flags of `cluster up`."""
    cluster = ScrubCluster(scratch_directory / "cluster")

    def start(mounts=2, size="128M", arena_size="8M", **flags):
        cluster.start(mounts=mounts, size=size, arena_size=arena_size, **flags)
        return cluster

    yield start
    cluster.destroy()
