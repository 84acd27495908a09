"""With the preload library, stdio makes fewer system calls and has libc's results."""

import sys
from collections.abc import Callable
from pathlib import Path

import pytest

import preload_stream_agent
from event_counts import read_event_count
from fault_cluster import FaultCluster
from file_agent import FileAgent, generate_data
from harness import ARENAFS

MIB = 2**20
REQUEST_METRIC = "arenafs_mount_operations_total"


def start_agent(cluster: FaultCluster) -> FileAgent:
    return FileAgent(cluster, (ARENAFS, "run", "--", sys.executable, preload_stream_agent.__file__))


@pytest.fixture
def agent(cluster: FaultCluster) -> FileAgent:
    return start_agent(cluster)


def count_requests(cluster: FaultCluster, operation: str, make_calls: Callable[[], None]) -> int:
    start_count = read_event_count(cluster, operation, metric=REQUEST_METRIC)
    make_calls()
    return read_event_count(cluster, operation, metric=REQUEST_METRIC) - start_count


def test_sequential_reads_have_the_results_of_libc(agent: FileAgent, paths: list[Path]) -> None:
    paths[1].write_bytes(generate_data(0, 2 * MIB + 123))
    for seed in range(3):
        assert (agent.run_call("run_sequential_calls", paths[0], seed) ==
                preload_stream_agent.run_sequential_calls(str(paths[1]), seed))


def test_reads_take_few_requests(cluster: FaultCluster, paths: list[Path]) -> None:
    # Before Linux 6.6, the kernel's readahead would otherwise size the requests.
    cluster.stop()
    with open(cluster.config_path, "a") as config:
        config.write("\n[mount]\nshared_mmap = false\n")
    cluster.start()
    agent = start_agent(cluster)

    def count_reads(size: int, offsets: list[int | None]) -> int:
        return count_requests(cluster, "read",
                              lambda: agent.run_call("read_ranges", paths[0], size, offsets))

    paths[1].write_bytes(bytes(20_000))
    assert count_reads(20_001, [None]) == 1
    paths[1].write_bytes(bytes(4 * MIB))
    assert count_reads(30_000, [MIB + 1, 5, 3 * MIB - 7]) == 3
    assert count_reads(4096, [None] * 1024) <= 21


@pytest.mark.parametrize(("mode", "size"), [("w", 5000), ("w", 100), ("a", 5000)])
def test_only_bulk_output_gets_a_larger_buffer(cluster: FaultCluster, agent: FileAgent,
                                               paths: list[Path], mode: str, size: int) -> None:
    arguments = (str(paths[0]), mode, size, 800)
    count = count_requests(cluster, "write", lambda: agent.run_call("write_items", *arguments))
    if (mode, size) == ("w", 5000):
        assert count <= 17
    else:
        assert count == count_requests(cluster, "write",
                                       lambda: preload_stream_agent.write_items(*arguments))


@pytest.mark.parametrize("size", [1000, 16_384])
def test_read_after_the_end_sees_an_append_as_with_libc(agent: FileAgent, paths: list[Path],
                                                        size: int) -> None:
    paths[1].write_bytes(bytes(MIB + 1))
    assert (agent.run_call("follow_file", *paths[:2], size) ==
            preload_stream_agent.follow_file(str(paths[0]), str(paths[1]), size))


def test_seek_discards_the_readahead(agent: FileAgent, paths: list[Path]) -> None:
    paths[1].write_bytes(bytes(2 * MIB))
    assert agent.run_call("reread_change", *paths[:2], 600_000) == "changed"
