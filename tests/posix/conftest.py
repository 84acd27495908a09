"""Fixtures for the POSIX tests. A is the first mount of a cluster, and B the second."""

import pytest

pytest.register_assert_rewrite("system_calls")

from fault_cluster import FaultCluster  # noqa: E402


@pytest.fixture
def kernel_features(request, monkeypatch):
    """The indirect parameter "baseline" restricts the cluster to the features of Linux 5.14."""
    if getattr(request, "param", None) == "baseline":
        monkeypatch.setenv("ARENAFS_BASELINE_KERNEL", "1")


@pytest.fixture
def cluster(scratch_directory, kernel_features, request):
    """Two mounts and 256 MiB, unless the test has the marker `cluster_flags`."""
    marker = request.node.get_closest_marker("cluster_flags")
    cluster = FaultCluster(scratch_directory / "cluster")
    try:
        cluster.start(**{"mounts": 2, "size": "256M"} | (marker.kwargs if marker else {}))
        yield cluster
    finally:
        cluster.destroy()


@pytest.fixture
def mounts(cluster):
    return cluster.get_mount_paths()


@pytest.fixture
def paths(mounts):
    """The path of one new file on each mount."""
    return [mount_path / "file" for mount_path in mounts]
