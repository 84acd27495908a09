"""Tests of the harness itself."""

import os
import sys
from collections.abc import Callable

import concurrency_limit
import pytest
from harness import TIMEOUT_SECONDS, Cluster, get_process_state, get_thread_states, wait_until

# posix_spawn keeps the main thread in state D until the child has opened the FIFO.
BLOCKED_PROGRAM = """
import os, threading
threading.Thread(target=threading.Event().wait, daemon=True).start()
os.mkfifo("fifo")
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[
    (os.POSIX_SPAWN_OPEN, 0, "spawned", os.O_CREAT, 0o600),
    (os.POSIX_SPAWN_OPEN, 0, "fifo", os.O_RDONLY, 0)])
os.wait()
"""


def test_pause_with_uninterruptible_main_thread(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster()
    (cluster.directory / "run").mkdir(parents=True)
    process = cluster.start_child(sys.executable, "-c", BLOCKED_PROGRAM, cwd=cluster.directory)
    (cluster.directory / "run/program.pid").write_text(str(process.pid))
    wait_until((cluster.directory / "spawned").exists, "the child started")
    try:
        wait_until(lambda: get_process_state(process.pid) == "D", "the main thread blocked")
        cluster.pause("program")
        wait_until(lambda: get_thread_states(process.pid) == {"D", "T"}, "the other thread stopped")
    finally:
        cluster.resume("program")
        (cluster.directory / "fifo").write_bytes(b"")
    assert process.wait(TIMEOUT_SECONDS) == 0


def test_worker_and_restarted_process_have_own_sessions(start_cluster: Callable[..., Cluster],
                                                        worker_id: str) -> None:
    cluster = start_cluster(mounts=0, metadata_servers=1, size="64M")
    cluster.kill("block-0")
    cluster.start_server("block-0")
    for pid in map(cluster.get_pid, cluster.get_names()):
        assert os.getsid(pid) == pid
    assert worker_id == "master" or os.getsid(0) == os.getpid()


def test_concurrency_limit_follows_spare_capacity(monkeypatch: pytest.MonkeyPatch) -> None:
    tick_counts = [0, 0]
    monkeypatch.setattr(concurrency_limit, "read_tick_counts", lambda _: tuple(tick_counts))
    monkeypatch.setattr(concurrency_limit, "SAMPLE_SECONDS", 0)
    limit = concurrency_limit.ConcurrencyLimit(range(32))

    def add_sample(spare_percentage: int, running_count: int, sync_seconds: float = 0.005) -> int:
        tick_counts[0] += spare_percentage
        tick_counts[1] += 100
        monkeypatch.setattr(concurrency_limit, "measure_sync_seconds", lambda _: sync_seconds)
        limit.update_value(limit.measure_spare_capacity(), running_count)
        return limit.value

    assert [add_sample(50, limit.value) for _ in range(4)] == [17, 18, 19, 20]
    assert add_sample(50, running_count=18) == 19, "an unused limit must not grow"
    assert add_sample(50, running_count=19, sync_seconds=0.3) == 18
    assert [add_sample(5, running_count=18) for _ in range(3)] == [17, 16, 16]
