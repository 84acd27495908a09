"""Writes of a program with the preload library have the results of the kernel's."""

import errno
import fcntl
import os
import signal
import sys
from collections import Counter

import pytest

import preload_write_agent
from file_agent import FileAgent
from harness import ARENAFS, wait_until
from preload_write_agent import RECORD_SIZE, WRITE_FLAGS

RECORD_COUNT = 1000
RECORDS = bytes([1]) * RECORD_SIZE * RECORD_COUNT


@pytest.fixture
def agent(cluster):
    return FileAgent(cluster, (ARENAFS, "run", "--", sys.executable, preload_write_agent.__file__))


@pytest.fixture
def descriptor(agent, paths):
    return agent.run_call("open", paths[0], WRITE_FLAGS)


@pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)
@pytest.mark.parametrize("call", [["run_random_calls", 1],
                                  *(["run_random_stream_calls", 2, mode] for mode in range(3))],
                         ids=["descriptor", "buffered", "line_buffered", "unbuffered"])
def test_results_equal_those_of_local_file(agent, paths, scratch_directory, call):
    name, *arguments = call
    local_path = scratch_directory / "local"
    assert (agent.run_call(name, paths[0], *arguments) ==
            agent.run_call(name, local_path, *arguments))
    assert paths[1].read_bytes() == local_path.read_bytes()


def test_shared_offset_keeps_every_record(agent, descriptor, paths):
    agent.run_call("write_concurrently", descriptor, RECORD_COUNT)
    agent.run_call("close", descriptor)
    data = paths[1].read_bytes()
    assert (Counter(data[start:start + RECORD_SIZE] for start in range(0, len(data), RECORD_SIZE))
            == {bytes([value]) * RECORD_SIZE: RECORD_COUNT for value in range(1, 9)})


def test_signal_handler_writes_between_records(agent, descriptor, paths):
    agent.run_call("write_with_signals", descriptor, 20 * RECORD_COUNT)
    agent.run_call("close", descriptor)
    parts = paths[1].read_bytes().split(bytes([signal.SIGALRM]))
    assert len(parts) > 1 and all(len(part) % RECORD_SIZE == 0 for part in parts)
    assert b"".join(parts) == 20 * RECORDS


def test_killed_program_keeps_its_writes(agent, descriptor, paths):
    agent.start_call("write_records_and_die", descriptor, RECORD_COUNT)
    wait_until(lambda: paths[1].read_bytes() == RECORDS, "the records are committed")


def test_idle_program_has_its_writes_committed(agent, descriptor, paths):
    agent.run_call("write_records", descriptor, 1, RECORD_COUNT)
    wait_until(lambda: paths[1].read_bytes() == RECORDS, "the records are committed")


def test_later_calls_of_other_programs_follow_the_writes(agent, descriptor, paths):
    expected_data = b""
    for path in 2 * paths:
        agent.run_call("write_records", descriptor, 1, RECORD_COUNT)
        expected_data += RECORDS[:-1] + b"x"
        with open(path, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"x", len(expected_data) - 1)
        assert paths[0].stat().st_size == len(expected_data)
    agent.run_call("close", descriptor)
    assert paths[1].read_bytes() == expected_data


def test_fence_fails_write_and_close(cluster, agent, descriptor, paths):
    agent.run_call("write_records", descriptor, 1, RECORD_COUNT)
    agent.start_call("write_until_error", descriptor, 1)
    cluster.run_command("fence", "mount-0")
    length, offset, error_number = agent.wait_for_outcome().value
    assert (offset, error_number) == (len(RECORDS) + length, errno.EIO)
    assert agent.try_call("close", descriptor).error_number == errno.EIO


def test_killed_daemon_fails_write(cluster, agent, descriptor):
    agent.run_call("write_records", descriptor, 1, RECORD_COUNT)
    cluster.kill("mount-0")
    assert agent.run_call("write_until_error", descriptor, 1) == [0, len(RECORDS), errno.ENOTCONN]


def test_quota_refuses_write_and_keeps_accepted_data(cluster, agent, mounts):
    (mounts[0] / "limited").mkdir()
    cluster.run_command("quota", "set", "/limited", "--bytes", "16MiB")
    descriptor = agent.run_call("open", mounts[0] / "limited/file", WRITE_FLAGS)
    assert agent.run_call("write_until_error", descriptor, 65536) == [16 << 20, 16 << 20,
                                                                      errno.EDQUOT]
    wait_until(lambda: (mounts[1] / "limited/file").stat().st_size == 16 << 20, "the commit")


@pytest.mark.cluster_flags(size="64M")
def test_full_array_fails_write_and_close(agent, descriptor):
    length, offset, error_number = agent.run_call("write_until_error", descriptor, 65536)
    assert (offset, error_number) == (length, errno.ENOSPC)
    assert agent.try_call("close", descriptor).error_number == errno.ENOSPC


def test_invalid_calls_give_the_errors_of_kernel(agent, descriptor, paths):
    calls = [(errno.EFAULT, "write_invalid_address", 1),
             (errno.EFAULT, "write_invalid_address", 65536),
             (errno.EBADF, "write_through_path_descriptor"),
             (errno.EFBIG, "write_beyond_size_limit")]
    for error_number, *call in calls:
        outcome = agent.try_call("write_records_and_call", descriptor, *call)
        assert outcome.error_number == error_number, call
    agent.run_call("close", descriptor)
    assert paths[1].read_bytes() == len(calls) * RECORDS


def test_calls_relative_to_the_end_include_all_writes(agent, descriptor, paths):
    assert agent.run_call("write_records_and_call", descriptor, "count_unread_bytes") == 0
    agent.run_call("write_records_and_call", descriptor, "lock_end_of_file")
    with open(paths[1], "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 2 * len(RECORDS))
        with pytest.raises(BlockingIOError):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2 * len(RECORDS))


def test_earlier_library_gets_no_write_log(agent, descriptor):
    assert agent.try_call("request_write_log", descriptor).error_number == errno.ENOTTY


@pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)
def test_syncfs_commits_the_writes(agent, descriptor, paths):
    for count in range(1, 4):
        agent.run_call("write_records_and_call", descriptor, "sync_file_system")
        assert paths[1].read_bytes() == count * RECORDS


def test_modification_time_is_that_of_the_write(agent, descriptor, paths):
    end_time_ns = agent.run_call("write_records_and_call", descriptor, "read_time_ns")
    agent.run_call("close", descriptor)
    assert paths[1].stat().st_mtime_ns <= end_time_ns
