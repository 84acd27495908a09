"""Records a history on real mounts under `farm` load and a seeded schedule of faults."""

import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from itertools import count
from typing import Any

from farm_load import assert_safe_report
from harness import SMALL_FARM, Cluster, wait_until
from history_run import CHECK_TIMEOUT_SECONDS, HistoryRun

MOUNT_COUNT = 4
# Each verifying mount reads every frame and looks up every deleted one.
MAX_VERIFIER_COUNT = 8
LEASE_SECONDS = 6
# Each fault lasts less than a cache lease, less than a membership lease, or long enough to expire
# a membership lease with a margin.
DURATION_RANGES_SECONDS = ((0.1, 0.8), (1.5, 4.0), (LEASE_SECONDS + 2, LEASE_SECONDS + 5))

Fault = Callable[[], AbstractContextManager[None]]


def get_farm_mount_count(cluster: Cluster) -> int:
    return len(cluster.get_mount_paths()) // 2


class FaultHarness:
    """Each round combines faults of the mounts, the store and the array, and then repairs them.

    A fault is a context manager. Its exit resumes what it paused, and `cluster up` then restarts
    what it killed.
    """

    def __init__(self, cluster: Cluster, run: HistoryRun, seed: int,
                 max_delay_microseconds: int = 1000) -> None:
        self.fault_counts: Counter[str] = Counter()
        self._allows_partial_chunks = False
        self._cluster = cluster
        self._run = run
        self._random = random.Random(seed)
        self._mounts = [f"mount-{index}" for index in range(len(cluster.get_mount_paths()))]
        # `farm` runs on the first mounts, which are never killed: it would take the empty mount
        # point for a file system that has lost its files.
        self._farm_mount_count = get_farm_mount_count(cluster)
        self._test_directories = {name: cluster.get_mount_path(index) / "history"
                                  for index, name in enumerate(self._mounts)}
        self._test_directories[self._mounts[0]].mkdir()
        if cluster.has_trash:
            # The checker requires whole chunks. A day's trash would fill and fragment the volume,
            # and other mounts can see the first extents of a write before its last.
            cluster.run_command("trash", "set", "/", "--keep", "20s")
        # The checker's search grows exponentially with the concurrent calls in one group.
        scale = -(-len(self._mounts) // MOUNT_COUNT)
        self._recorders = {
            name: run.start_recorder(name, directory, "--seed", seed, "--groups", 3 * scale,
                                     "--group-lifetime", 30 * scale,
                                     "--max-delay", max_delay_microseconds * scale)
            for name, directory in self._test_directories.items()}
        self._manifest_path = cluster.directory / "manifest.jsonl"
        self._manifest_path.write_bytes(b"")
        self._farm = cluster.start_bench(
            "farm", *SMALL_FARM, "--rate", 20, "--duration", 86400,
            "--manifest", self._manifest_path,
            mount_paths=cluster.get_mount_paths()[:self._farm_mount_count])
        wait_until(lambda: self._manifest_path.stat().st_size or not self._is_farm_running(),
                   "farm published a frame")

    def fill_volume_with_trash(self) -> None:
        """Leaves P4 to `farm` and the data history, because chunks need no longer be whole."""
        self._allows_partial_chunks = True
        self._cluster.run_command("trash", "set", "/", "--keep", "24h")

    def list_fault_categories(self) -> list[list[Fault]]:
        """A round has at most one fault of each category."""
        # The faults of the mounts come first, because they query the store.
        return [
            [self.kill_mount, self.pause_mount, self.pause_node, self.fence_mount],
            [self.kill_leader, self.pause_leader, self.kill_replica, self.pause_replica,
             self.erase_replica, self.kill_store, self.pause_store],
            [self.kill_block_server, self.pause_block_server],
        ]

    def generate_rounds(self) -> Iterator[tuple[list[Fault], float]]:
        """Yields the faults and the duration of each round.

        The first rounds, as many as the largest category has faults, include every fault.
        """
        categories = self.list_fault_categories()
        for cycle_index in count():
            # In every second cycle, each fault has a round to itself.
            if cycle_index % 2 == 1:
                rounds = [[fault] for faults in categories for fault in faults]
            else:
                rounds = [[] for _ in range(max(map(len, categories)))]
                for faults in categories:
                    for fault, selected_round in zip(faults,
                                                     self._random.sample(rounds, len(faults))):
                        selected_round.append(fault)
            self._random.shuffle(rounds)
            for faults in rounds:
                yield faults, self._random.uniform(*self._random.choice(DURATION_RANGES_SECONDS))

    def run_round(self, faults: list[Fault], duration_seconds: float) -> None:
        names = [fault.__name__ for fault in faults]
        print(f"time_ns={time.monotonic_ns()} {names} for {duration_seconds:.1f} s", flush=True)
        self.fault_counts.update(names)
        with ExitStack() as stack:
            for fault in faults:
                stack.enter_context(fault())
            time.sleep(duration_seconds)
        self._cluster.start()
        wait_until(self._has_recovered, "every replica and member recovered")
        self.wait_for_progress()

    def wait_for_progress(self) -> None:
        expected_size = self._run.get_recorded_size() + 200_000
        wait_until(lambda: self._run.get_recorded_size() > expected_size, "the history grew")

    def stop_and_check(self) -> Any:
        """Reads everything on every mount, asserts no violation and returns the report."""
        was_farm_running = self._is_farm_running()
        self.farm_report = farm_report = self._farm.stop(check=False)
        self._run.stop_recorders()
        self._run.record_concurrent_final_reads(self._test_directories)
        report = self._run.check_history()
        print(report, dict(self.fault_counts), sep="\n")
        violations = [text for text in report["violations"]
                      if not (self._allows_partial_chunks and text.startswith("P4"))]
        assert not violations, "\n".join(violations)
        assert report["final_read_nodes"] == sorted(self._mounts)
        assert was_farm_running, farm_report["error_messages"]
        assert_safe_report(farm_report)
        print(f"frame_count={farm_report['phases']['frames']['operation_count']}")
        mount_paths = self._cluster.get_mount_paths()
        self._cluster.start_bench(
            "verify", "--manifest", self._manifest_path,
            mount_paths=self._random.sample(mount_paths, min(len(mount_paths), MAX_VERIFIER_COUNT)),
        ).wait_for_report(timeout=CHECK_TIMEOUT_SECONDS)
        return report

    def _list_replicas(self) -> list[str]:
        return self._cluster.get_names("metadata-")

    def _list_erasable_replicas(self) -> list[str]:
        return self._list_replicas()

    def _choose_block_server(self) -> str:
        return self._random.choice(self._cluster.get_names("block-"))

    def _is_farm_running(self) -> bool:
        return self._farm.process.poll() is None

    def _has_recovered(self) -> bool:
        status = self._cluster.get_status()
        return bool(status["leader"]
                    and all(replica["state"] in ("leader", "follower")
                            for replica in status["metadata_servers"])
                    and all(member["state"] == "live" for member in status["members"]))

    @contextmanager
    def _kill_processes(self, *names: str) -> Iterator[None]:
        self._cluster.kill(*names)
        yield

    @contextmanager
    def _pause_processes(self, *names: str) -> Iterator[None]:
        fence_counts = {name: self._count_logged_fences(name) for name in names}
        self._cluster.pause(*names)
        try:
            yield
        finally:
            self._cluster.resume(*(name for name in names if self._cluster.is_running(name)
                                   or self._count_logged_fences(name) == fence_counts[name]))

    def _count_logged_fences(self, name: str) -> int:
        """The new owner of a paused block server's LUNs can fence it, which ends it."""
        return sum(self._cluster.read_log(other).count(f"fencing {name} with")
                   for other in self._cluster.get_names("block-") if other != name)

    @contextmanager
    def _pause_member(self, name: str) -> Iterator[None]:
        with self._pause_processes(name):
            start_ns = time.monotonic_ns()
            yield
            # A paused mount cannot have rejoined, so this is the state of the same generation.
            if any(member["name"] == name and member["state"] == "fenced"
                   for member in self._cluster.get_status().get("members", [])):
                self._run.add_fence(name, start_ns)
                self.fault_counts["expired_lease"] += 1

    def kill_mount(self) -> AbstractContextManager[None]:
        return self._kill_processes(self._random.choice(self._mounts[self._farm_mount_count:]))

    def pause_mount(self) -> AbstractContextManager[None]:
        return self._pause_member(self._random.choice(self._mounts))

    @contextmanager
    def pause_node(self) -> Iterator[None]:
        """Pauses a mount together with its application."""
        name = self._random.choice(self._mounts)
        self._recorders[name].send_signal(signal.SIGSTOP)
        with self._pause_member(name):
            yield
        self._recorders[name].send_signal(signal.SIGCONT)

    @contextmanager
    def fence_mount(self) -> Iterator[None]:
        """The application is stopped meanwhile, so that it keeps its handles across the fence."""
        name = self._random.choice(self._mounts)
        self._recorders[name].send_signal(signal.SIGSTOP)
        self._fence_member(name)
        self._recorders[name].send_signal(signal.SIGCONT)
        yield

    def _fence_member(self, name: str) -> None:
        start_ns = time.monotonic_ns()
        self._cluster.run_command("fence", name)
        self._run.add_fence(name, start_ns)

    def kill_leader(self) -> AbstractContextManager[None]:
        return self._kill_processes(self._cluster.get_leader())

    def pause_leader(self) -> AbstractContextManager[None]:
        return self._pause_processes(self._cluster.get_leader())

    def kill_replica(self) -> AbstractContextManager[None]:
        return self._kill_processes(self._random.choice(self._list_replicas()))

    def pause_replica(self) -> AbstractContextManager[None]:
        return self._pause_processes(self._random.choice(self._list_replicas()))

    @contextmanager
    def erase_replica(self) -> Iterator[None]:
        name = self._random.choice(self._list_erasable_replicas())
        self._cluster.kill(name)
        shutil.rmtree(self._cluster.directory / name)
        yield

    def kill_store(self) -> AbstractContextManager[None]:
        return self._record_outage(self._kill_processes(*self._list_replicas()))

    def pause_store(self) -> AbstractContextManager[None]:
        return self._record_outage(self._pause_processes(*self._list_replicas()))

    @contextmanager
    def _record_outage(self, fault: AbstractContextManager[None]) -> Iterator[None]:
        with fault:
            # A member counts its lease from a renewal that it sent before now.
            expiry_ns = time.monotonic_ns() + LEASE_SECONDS * 10**9
            yield
            if time.monotonic_ns() > expiry_ns:
                self._run.add_outage(expiry_ns)
                self.fault_counts["outage"] += 1

    def kill_block_server(self) -> AbstractContextManager[None]:
        return self._kill_processes(self._choose_block_server())

    def pause_block_server(self) -> AbstractContextManager[None]:
        return self._pause_processes(self._choose_block_server())
