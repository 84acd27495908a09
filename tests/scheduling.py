"""A pytest plugin that starts the longest tests first, and gives `cpu_heavy` tests their own CPUs.

durations.txt holds the `call` lines of the durations that scripts/test.sh prints. It only orders
the queue, so it may be incomplete.
"""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

# scripts/common.sh starts one worker for each set of this many CPUs.
MIN_CPU_SET_SIZE = 10


def read_durations() -> dict[str, float]:
    lines = Path(__file__).with_name("durations.txt").read_text().splitlines()
    return {test_id: float(seconds.removesuffix("s"))
            for seconds, _, test_id in (line.split(maxsplit=2) for line in lines)}


class LongestFirstScheduling(LoadScheduling):
    """A worker starts a test only when it knows the following one, so each holds two."""

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            durations = read_durations()
            self.pending[:] = sorted(range(len(self.collection)),
                                     key=lambda index: -durations.get(self.collection[index], 0))
            for node in self.nodes:
                self._send_tests(node, 1)
            # The shortest tests wait behind the longest ones.
            self.pending.reverse()
            for node in self.nodes:
                self._send_tests(node, 1)
            self.pending.reverse()
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node, duration: float = 0) -> None:
        if node.shutting_down:
            return
        self._send_tests(node, 2 - len(self.node2pending[node]))
        if not self.pending:
            node.shutdown()


def pytest_xdist_make_scheduler(config: pytest.Config, log) -> LoadScheduling | None:
    return LongestFirstScheduling(config, log) if config.getvalue("dist") == "load" else None


def select_cpus(cpus: list[int], worker_index: int, worker_count: int) -> list[int]:
    """Workers share a set only if `cpus` has less than MIN_CPU_SET_SIZE for each."""
    set_count = max(1, min(worker_count, len(cpus) // MIN_CPU_SET_SIZE))
    set_index = worker_index % set_count
    return cpus[set_index * len(cpus) // set_count:(set_index + 1) * len(cpus) // set_count]


@pytest.fixture(autouse=True)
def restrict_cpus(request: pytest.FixtureRequest, worker_id: str) -> Iterator[None]:
    allowed_cpus = os.sched_getaffinity(0)
    if request.node.get_closest_marker("cpu_heavy") and worker_id != "master":
        os.sched_setaffinity(0, select_cpus(sorted(allowed_cpus), int(worker_id.removeprefix("gw")),
                                            request.config.workerinput["workercount"]))
    yield
    os.sched_setaffinity(0, allowed_cpus)
