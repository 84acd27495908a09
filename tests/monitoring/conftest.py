"""Fixtures for the tests of metrics, alerts, the status page, `top` and `info`."""

import pytest

pytest.register_assert_rewrite("file_agent", "monitored_cluster")

from monitored_cluster import MonitoredCluster  # noqa: E402


@pytest.fixture
def start_cluster(scratch_directory):
    """Returns a function that starts the cluster. Its keywords are flags of `cluster up`."""
    cluster = MonitoredCluster(scratch_directory / "cluster")

    def start(mounts=2, size="128M", arena_size="2M", **flags):
        cluster.start(mounts=mounts, size=size, arena_size=arena_size, **flags)
        return cluster

    yield start
    cluster.destroy()
