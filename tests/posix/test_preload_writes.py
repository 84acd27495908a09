"""Writes through the preload library's write log have the results of the kernel's."""

import errno
import fcntl
import os
import signal
import sys
import time
from collections import Counter

import pytest

import preload_write_agent
from event_counts import read_event_count
from file_agent import FileAgent, call_c_library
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


def assert_served(cluster):
    wait_until(lambda: read_event_count(cluster, "preload.byte_written") > 0, "a served write")


@pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)
@pytest.mark.parametrize("call", [["run_random_calls", 1],
                                  *(["run_random_stream_calls", 2, mode] for mode in range(3))],
                         ids=["descriptor", "buffered", "line_buffered", "unbuffered"])
def test_results_equal_those_of_local_file(cluster, agent, paths, scratch_directory, call):
    name, *arguments = call
    local_path = scratch_directory / "local"
    assert (agent.run_call(name, paths[0], *arguments) ==
            agent.run_call(name, local_path, *arguments))
    assert paths[1].read_bytes() == local_path.read_bytes()
    assert_served(cluster)


def test_shared_offset_keeps_every_record(cluster, agent, descriptor, paths):
    agent.run_call("write_concurrently", descriptor, RECORD_COUNT)
    agent.run_call("close", descriptor)
    data = paths[1].read_bytes()
    assert (Counter(data[start:start + RECORD_SIZE] for start in range(0, len(data), RECORD_SIZE))
            == {bytes([value]) * RECORD_SIZE: RECORD_COUNT for value in range(1, 9)})
    assert_served(cluster)


def test_signal_handler_writes_between_records(cluster, agent, descriptor, paths):
    agent.run_call("write_with_signals", descriptor, 20 * RECORD_COUNT)
    agent.run_call("close", descriptor)
    parts = paths[1].read_bytes().split(bytes([signal.SIGALRM]))
    assert len(parts) > 1 and all(len(part) % RECORD_SIZE == 0 for part in parts)
    assert b"".join(parts) == 20 * RECORDS
    assert_served(cluster)


def test_killed_program_keeps_its_writes(cluster, agent, descriptor, paths):
    agent.start_call("write_records_and_die", descriptor, RECORD_COUNT)
    wait_until(lambda: paths[1].read_bytes() == RECORDS, "the records are committed")
    assert_served(cluster)


def test_idle_program_has_its_writes_committed(cluster, agent, descriptor, paths):
    agent.run_call("write_records", descriptor, 1, RECORD_COUNT)
    wait_until(lambda: paths[1].read_bytes() == RECORDS, "the records are committed")
    assert_served(cluster)


def test_later_calls_of_other_programs_follow_the_writes(cluster, agent, descriptor, paths):
    expected_data = b""
    for path in 2 * paths:
        agent.run_call("write_records", descriptor, 1, RECORD_COUNT)
        expected_data += RECORDS[:-1] + b"x"
        with open(path, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), b"x", len(expected_data) - 1)
        assert paths[0].stat().st_size == len(expected_data)
    agent.run_call("close", descriptor)
    assert paths[1].read_bytes() == expected_data
    assert_served(cluster)


def test_fence_fails_write_and_close(cluster, agent, descriptor, paths):
    agent.run_call("write_records", descriptor, 1, RECORD_COUNT)
    agent.start_call("write_until_error", descriptor, 1)
    cluster.run_command("fence", "mount-0")
    length, offset, error_number = agent.wait_for_outcome().value
    assert (offset, error_number) == (len(RECORDS) + length, errno.EIO)
    assert agent.try_call("close", descriptor).error_number == errno.EIO
    assert_served(cluster)


def test_killed_daemon_fails_write(cluster, agent, descriptor):
    agent.run_call("write_records", descriptor, 1, RECORD_COUNT)
    cluster.kill("mount-0")
    # The end of the last grant.
    time.sleep(0.1)
    assert agent.run_call("write_until_error", descriptor, 1) == [0, len(RECORDS), errno.ENOTCONN]


def test_quota_refuses_write_and_keeps_accepted_data(cluster, agent, mounts):
    (mounts[0] / "limited").mkdir()
    cluster.run_command("quota", "set", "/limited", "--bytes", "16MiB")
    descriptor = agent.run_call("open", mounts[0] / "limited/file", WRITE_FLAGS)
    assert agent.run_call("write_until_error", descriptor, 65536) == [16 << 20, 16 << 20,
                                                                      errno.EDQUOT]
    wait_until(lambda: (mounts[1] / "limited/file").stat().st_size == 16 << 20, "the commit")
    assert_served(cluster)


@pytest.mark.cluster_flags(size="64M")
def test_full_array_fails_write_and_close(cluster, agent, descriptor):
    length, offset, error_number = agent.run_call("write_until_error", descriptor, 65536)
    assert (offset, error_number) == (length, errno.ENOSPC)
    assert agent.try_call("close", descriptor).error_number == errno.ENOSPC
    assert_served(cluster)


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


def test_calls_relative_to_the_end_include_logged_writes(agent, descriptor, paths):
    assert agent.run_call("write_records_and_call", descriptor, "count_unread_bytes") == 0
    agent.run_call("write_records_and_call", descriptor, "lock_end_of_file")
    with open(paths[1], "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 2 * len(RECORDS))
        with pytest.raises(BlockingIOError):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2 * len(RECORDS))


def test_child_has_no_log(agent, descriptor):
    assert agent.run_call("write_records_and_call", descriptor, "count_logs_in_child") == [1, 0]


def test_log_keeps_its_pages(agent, descriptor):
    outcome = agent.try_call("write_records_and_call", descriptor, "punch_log")
    assert outcome.error_number == errno.EPERM


def test_corrupt_log_fails_only_its_handle(agent, paths):
    def is_corruption_detected():
        descriptor = agent.run_call("open", paths[0], WRITE_FLAGS)
        outcome = agent.try_call("write_records_and_call", descriptor, "corrupt_log")
        return outcome.error_number == errno.EIO

    # A grant can expire before the corruption.
    wait_until(is_corruption_detected, "close gives EIO")
    paths[0].write_bytes(b"data")
    assert paths[1].read_bytes() == b"data"


def test_unknown_token_gets_no_grant(agent, descriptor):
    assert agent.try_call("request_grant", descriptor, 1).error_number == errno.ESTALE


@pytest.mark.parametrize("kernel_features", ["current", "baseline"], indirect=True)
def test_syncfs_commits_the_log(cluster, agent, descriptor, paths):
    for count in range(1, 4):
        agent.run_call("write_records_and_call", descriptor, "sync_file_system")
        assert paths[1].read_bytes() == count * RECORDS
    assert_served(cluster)


def test_modification_time_is_that_of_the_write(agent, descriptor, paths):
    end_time_ns = agent.run_call("write_records_and_call", descriptor, "read_time_ns")
    agent.run_call("close", descriptor)
    assert paths[1].stat().st_mtime_ns <= end_time_ns


@pytest.mark.parametrize("precondition", ["stat", "open", "grant_expiry"])
def test_write_raises_modify_event(cluster, agent, descriptor, paths, precondition):
    in_modify = 0x2
    with open(call_c_library("inotify_init1", os.O_NONBLOCK), "rb", buffering=0) as events:
        call_c_library("inotify_add_watch", events.fileno(), bytes(paths[0].parent), in_modify)
        for _ in range(5):
            agent.run_call("write_records", descriptor, 1, RECORD_COUNT)
            assert events.read()
            {"stat": paths[0].stat, "open": lambda: paths[0].open().close(),
             "grant_expiry": lambda: time.sleep(0.1)}[precondition]()
    assert_served(cluster)
