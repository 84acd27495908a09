"""Fixtures for the fault tests."""

import resource

import pytest

pytest.register_assert_rewrite("file_agent")

from fault_cluster import FaultCluster  # noqa: E402


@pytest.fixture
def start_cluster(scratch_directory):
    """Returns a function that starts the FaultCluster. Its keywords are flags of `cluster up`."""
    # The proxies of 60 mounts need more than the usual 1,024 descriptors.
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = FaultCluster(scratch_directory / "cluster")

    def start(mounts=3, size="1G", has_trash=True, **flags):
        """With paths=1, no failover hides a fault of a block server."""
        cluster.has_trash = has_trash
        cluster.start(mounts=mounts, size=size, **flags)
        return cluster

    yield start
    cluster.destroy()


@pytest.fixture
def record_duration(request, capsys):
    """Returns a function that prints a duration and enforces its limit, in `long` tests only.

    Limits are checked after the test, so that a missed one hides no safety violation.
    """
    exceeded_limits = []

    def record(description, seconds, limit_seconds=None):
        if not request.node.get_closest_marker("long"):
            return
        line = f"{description}: {seconds:.2f} s"
        if limit_seconds is not None:
            line += f" (limit {limit_seconds:g} s)"
            if seconds > limit_seconds:
                exceeded_limits.append(line)
        with capsys.disabled():
            print(f"\n{request.node.name}: {line}", end=" ")

    yield record
    assert not exceeded_limits


@pytest.fixture(params=[pytest.param(False, id="safety"),
                        pytest.param(True, id="timed", marks=pytest.mark.long)])
def is_timed(request):
    """Runs a test twice: for safety alone, and as a `long` test that enforces its limits."""
    return request.param
