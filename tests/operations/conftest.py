"""Fixtures for the tests of maintenance operations."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

pytest.register_assert_rewrite("checked_load")

from checked_load import CheckedLoad  # noqa: E402
from harness import Cluster  # noqa: E402
from history_run import HistoryRun  # noqa: E402


@pytest.fixture
def start_load(scratch_directory: Path) -> Iterator[Callable[..., CheckedLoad]]:
    """Returns a function that starts a CheckedLoad on a cluster."""
    with HistoryRun(scratch_directory / "history") as run:
        def start(cluster: Cluster, mount_count: int = 2) -> CheckedLoad:
            return CheckedLoad(cluster, run, mount_count)

        yield start
