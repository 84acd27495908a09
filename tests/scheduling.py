"""A pytest plugin that decides when and where tests run, so that none starves another of CPU time.

durations.txt holds the `call` lines of the durations that scripts/test.sh prints. It only orders
the queue, so it may be incomplete.
"""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling
from xdist.workermanage import WorkerController

from concurrency_limit import ConcurrencyLimit

# scripts/common.sh starts one worker for each set of this many CPUs.
MIN_CPU_SET_SIZE = 10


def read_durations() -> dict[str, float]:
    lines = Path(__file__).with_name("durations.txt").read_text().splitlines()
    return {test_id: float(seconds.removesuffix("s"))
            for seconds, _, test_id in (line.split(maxsplit=2) for line in lines)}


class LongestFirstScheduling(LoadScheduling):
    """Runs as many tests at a time as its ConcurrencyLimit allows.

    A worker starts a test only when it knows the following one, or has been told to shut down. So
    an idle worker holds one test, and a busy one two.
    """

    def __init__(self, config: pytest.Config, log) -> None:
        super().__init__(config, log)
        self._durations = read_durations()
        self._limit = ConcurrencyLimit(os.sched_getaffinity(0))
        self._lock = threading.RLock()
        self._start_count = 0

    @property
    def tests_finished(self) -> bool:
        """True makes xdist shut every worker down, which starts the test that it holds."""
        with self._lock:
            return self.collection is not None and not self.pending and not self._list_idle_nodes()

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                self.collection = []
                return
            self.collection = next(iter(self.node2collection.values()))
            self.pending[:] = sorted(range(len(self.collection)), key=self._get_duration,
                                     reverse=True)
            threading.Thread(target=self._follow_load, daemon=True).start()
        self.check_schedule(None)

    def check_schedule(self, node, duration: float = 0) -> None:
        with self._lock:
            for node in list(self.node2collection):
                if self.node2pending.get(node) == [] and not node.shutting_down:
                    self._send_tests(node, 1)
            for node in self._list_idle_nodes()[:max(0, self._limit.value - self._count_tests())]:
                if not self.pending:
                    node.shutdown()
                    continue
                # The shortest tests wait behind the longest ones.
                if self._start_count < self.numnodes:
                    self.pending.insert(0, self.pending.pop())
                self._start_count += 1
                self._send_tests(node, 1)

    def _get_duration(self, index: int) -> float:
        return self._durations.get(self.collection[index], 0)

    def _list_idle_nodes(self) -> list[WorkerController]:
        """The first one holds the longest test."""
        durations = {node: self._get_duration(indexes[0])
                     for node, indexes in list(self.node2pending.items())
                     if len(indexes) == 1 and not node.shutting_down}
        return sorted(durations, key=durations.__getitem__, reverse=True)

    def _count_tests(self) -> int:
        """Counts the running ones."""
        return sum(len(indexes) > (0 if node.shutting_down else 1)
                   for node, indexes in list(self.node2pending.items()))

    def mark_test_complete(self, node, item_index: int, duration: float = 0) -> None:
        with self._lock:
            super().mark_test_complete(node, item_index, duration)

    def remove_node(self, node) -> str | None:
        with self._lock:
            return super().remove_node(node)

    def _follow_load(self) -> None:
        while True:
            has_spare_capacity = self._limit.measure_spare_capacity()
            with self._lock:
                self._limit.update_value(has_spare_capacity, self._count_tests())
                self.check_schedule(None)


def pytest_xdist_make_scheduler(config: pytest.Config, log) -> LoadScheduling | None:
    return LongestFirstScheduling(config, log) if config.getvalue("dist") == "load" else None


def pytest_sessionstart(session: pytest.Session) -> None:
    """Gives each worker its own session, like each process of `cluster up`.

    With kernel.sched_autogroup_enabled, Linux divides the CPUs equally among sessions. In a common
    one, the programs and proxies of all tests together would get the share of one daemon.
    """
    if hasattr(session.config, "workerinput"):
        os.setsid()


def pytest_keyboard_interrupt() -> None:
    """Forwards the signal to the workers, which are outside the terminal's process group."""
    if "PYTEST_XDIST_WORKER" not in os.environ:
        for child_id in Path(f"/proc/self/task/{os.getpid()}/children").read_text().split():
            with suppress(ProcessLookupError):
                os.killpg(int(child_id), signal.SIGINT)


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
