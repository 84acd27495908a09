"""The users of one open file see the kernel's offsets, also with the preload library."""

import sys
from collections import Counter
from pathlib import Path

import pytest

import preload_read_agent
import preload_sharing_agent
from fault_cluster import FaultCluster
from file_agent import FileAgent
from harness import ARENAFS, wait_until
from preload_write_agent import RECORD_SIZE
from system_calls import requires_root

RECORD_COUNT = 1000


@pytest.fixture
def agent(cluster: FaultCluster) -> FileAgent:
    return FileAgent(cluster,
                     (ARENAFS, "run", "--", sys.executable, preload_sharing_agent.__file__))


def test_offset_never_passes_the_end_of_the_file(agent: FileAgent, paths: list[Path]) -> None:
    """From beyond the end, a reader would skip the bytes of the next append."""
    paths[1].write_bytes(data := b"frame")
    assert agent.run_call("read_beside_child", paths[0], True) == [len(data)]


@requires_root
def test_copied_descriptor_shows_no_offset_beyond_the_end(agent: FileAgent,
                                                          paths: list[Path]) -> None:
    """A process cannot see that another has copied its descriptor with pidfd_getfd(2)."""
    paths[1].write_bytes(data := b"frame")
    assert agent.run_call("read_beside_child", paths[0], False) == [len(data)]


def test_killed_writer_leaves_no_hole(agent: FileAgent, paths: list[Path]) -> None:
    agent.run_call("kill_writing_child", paths[0], RECORD_COUNT)
    assert Counter(paths[1].read_bytes()) == {1: (RECORD_COUNT + 11) * RECORD_SIZE}


@pytest.mark.parametrize("method", ["fork", "vfork", "posix_spawn", "system", "execl", "sendmsg"])
def test_append_without_library_sets_the_offset(agent: FileAgent, paths: list[Path],
                                                scratch_directory: Path, method: str) -> None:
    (output_path := scratch_directory / "offset").touch()
    agent.start_call("start_appender", paths[0], RECORD_COUNT, method, output_path)
    wait_until(output_path.read_text, "the append")
    assert int(output_path.read_text()) == RECORD_COUNT * RECORD_SIZE + 1


def test_threads_read_each_record_once(agent: FileAgent, paths: list[Path]) -> None:
    paths[1].write_bytes(b"".join(b"%08d" % number * (preload_read_agent.RECORD_SIZE // 8)
                                  for number in range(RECORD_COUNT)))
    assert agent.run_call("read_with_threads", paths[0]) == list(range(RECORD_COUNT))


def test_threads_keep_every_record(agent: FileAgent, paths: list[Path]) -> None:
    agent.run_call("write_with_threads", paths[0], RECORD_COUNT)
    assert Counter(paths[1].read_bytes()) == dict.fromkeys(range(5), RECORD_COUNT * RECORD_SIZE)
