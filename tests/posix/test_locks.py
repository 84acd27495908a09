"""Record locks, open file description locks and flock(2) locks across mounts."""

import errno
import fcntl
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from fcntl import (F_GETLK, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK,
                   F_UNLCK, F_WRLCK)

import pytest

from file_agent import FileAgent
from harness import TIMEOUT_SECONDS, wait_until
from system_calls import control_lock, expect_errno, open_descriptor, run_in_parallel, try_lock

# Takes the lock on byte 0, waits for the one on byte 1 until a signal arrives, then stays alive.
INTERRUPTED_WAIT_SCRIPT = """import fcntl, signal, sys
signal.signal(signal.SIGALRM, signal.default_int_handler)
file = open(sys.argv[1], "w")
fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)
signal.setitimer(signal.ITIMER_REAL, 0.5)
try:
    fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)
except KeyboardInterrupt:
    print("interrupted", flush=True)
    signal.sigtimedwait([], 1)
"""


def lock_description(file, operation):
    control_lock(file, F_OFD_SETLKW, F_UNLCK if operation == fcntl.LOCK_UN else F_WRLCK)


@pytest.mark.parametrize("set_command, get_command", [(F_SETLK, F_GETLK),
                                                      (F_OFD_SETLK, F_OFD_GETLK)])
def test_ranges_split_merge_and_conflict(paths, set_command, get_command):
    with open(paths[0], "w+") as first, open(paths[1], "w+") as second:
        control_lock(first, set_command, F_WRLCK, 0, 10)
        control_lock(first, set_command, F_WRLCK, 10, 20)
        assert control_lock(second, get_command, F_RDLCK, 15, 1) == (F_WRLCK, 0, 30)
        control_lock(first, set_command, F_RDLCK, 10, 5)
        control_lock(first, set_command, F_UNLCK, 20, 5)
        assert control_lock(second, get_command, F_WRLCK, 12, 1) == (F_RDLCK, 10, 5)
        control_lock(second, set_command, F_RDLCK, 10, 5)
        control_lock(second, set_command, F_WRLCK, 20, 5)
        with expect_errno(errno.EAGAIN):
            control_lock(first, set_command, F_WRLCK, 14, 1)
        assert try_lock(fcntl.flock, second)


@pytest.mark.parametrize("other_command", [F_OFD_SETLKW, fcntl.F_SETLKW])
def test_description_lock_is_part_of_no_deadlock(paths, other_command):
    """Another thread can release the lock of an open file description that waits."""
    with open(paths[0], "w") as first, open(paths[1], "w") as second:
        control_lock(first, F_OFD_SETLKW, F_WRLCK, 0, 1)
        control_lock(second, other_command, F_WRLCK, 1, 1)
        with ThreadPoolExecutor(2) as executor:
            first_wait = executor.submit(control_lock, first, F_OFD_SETLKW, F_WRLCK, 1, 1)
            time.sleep(0.3)
            second_wait = executor.submit(control_lock, second, other_command, F_WRLCK, 0, 1)
            time.sleep(0.3)
            control_lock(first, F_OFD_SETLK, F_UNLCK, 0, 1)
            try:
                second_wait.result(TIMEOUT_SECONDS)
            finally:
                control_lock(second, other_command, F_UNLCK)
            first_wait.result(TIMEOUT_SECONDS)


def test_closing_any_descriptor_releases_record_locks(paths):
    with open(paths[0], "w") as first, open(paths[1], "w") as second:
        fcntl.lockf(first, fcntl.LOCK_EX, 10, 5)
        assert not try_lock(fcntl.lockf, second)
        open(paths[0]).close()
        assert try_lock(fcntl.lockf, second)


@pytest.mark.parametrize("lock_file, probe_lock", [(lock_description, fcntl.lockf),
                                                   (fcntl.flock, fcntl.flock)])
def test_description_keeps_its_lock_until_the_last_close(paths, lock_file, probe_lock):
    with open(paths[1], "w") as second:
        with open(paths[0], "w") as first:
            lock_file(first, fcntl.LOCK_EX)
            open(paths[0]).close()
            os.close(os.dup(first.fileno()))
            assert not try_lock(probe_lock, second)
        wait_until(lambda: try_lock(probe_lock, second), "the lock was released")


@pytest.mark.parametrize("lock_file", [lock_description, fcntl.flock])
def test_lock_publishes_the_writes_that_it_protects(paths, lock_file):
    def increment_counter(path):
        with open_descriptor(path, os.O_RDWR) as descriptor:
            for _ in range(15):
                lock_file(descriptor, fcntl.LOCK_EX)
                os.pwrite(descriptor, bytes([os.pread(descriptor, 1, 0)[0] + 1]), 0)
                lock_file(descriptor, fcntl.LOCK_UN)

    paths[0].write_bytes(bytes(1))
    run_in_parallel(increment_counter, paths * 3)
    assert paths[0].read_bytes() == bytes([90])


def test_lock_and_waiter_survive_a_leader_change(cluster, paths):
    holder, waiter = FileAgent(cluster), FileAgent(cluster)
    descriptor = holder.create_file(paths[0], 1, 1)
    holder.run_call("flock", descriptor, fcntl.LOCK_EX)
    waiter.start_call("flock", waiter.run_call("open", paths[1], os.O_RDWR), fcntl.LOCK_EX)
    cluster.kill(cluster.get_leader())
    cluster.wait_until_writable(0)
    unlock_time = time.monotonic()
    holder.run_call("flock", descriptor, fcntl.LOCK_UN)
    outcome = waiter.wait_for_outcome()
    assert outcome.error_number == 0 and outcome.end_time > unlock_time


def test_fatal_signal_ends_a_flock_wait(paths):
    script = ("import fcntl, signal, sys; file = open(sys.argv[1]); signal.alarm(1);"
              "fcntl.flock(file, fcntl.LOCK_EX)")
    with open(paths[0], "w") as holder:
        fcntl.flock(holder, fcntl.LOCK_SH)
        waiter = subprocess.run([sys.executable, "-c", script, paths[1]], timeout=TIMEOUT_SECONDS)
        assert waiter.returncode == -signal.SIGALRM


@pytest.mark.cluster_flags(mounts=3)
@pytest.mark.parametrize("mount_indexes", [(0, 0), (0, 1), (0, 1, 2)])
def test_one_waiter_of_a_cycle_gets_edeadlk(cluster, mounts, mount_indexes):
    def wait_and_exit(agent, descriptor):
        error_number = agent.try_call("lockf", descriptor, os.F_LOCK, 0).error_number
        agent.run_call("closerange", 3, 100)
        return error_number

    agents = [FileAgent(cluster) for _ in mount_indexes]
    next_descriptors = []
    for index, (agent, mount_index) in enumerate(zip(agents, mount_indexes)):
        descriptor, next_descriptor = (
            agent.run_call("open", mounts[mount_index] / str(number % len(agents)),
                           os.O_CREAT | os.O_RDWR) for number in (index, index + 1))
        agent.run_call("lockf", descriptor, os.F_LOCK, 0)
        next_descriptors.append(next_descriptor)
    error_numbers = run_in_parallel(wait_and_exit, agents, next_descriptors)
    assert sorted(error_numbers) == [0] * (len(agents) - 1) + [errno.EDEADLK]


def test_interrupted_wait_is_not_part_of_a_cycle(cluster, paths):
    with open(paths[0], "w") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 1)
        waiter = cluster.start_child(sys.executable, "-c", INTERRUPTED_WAIT_SCRIPT, paths[1],
                                     stdout=subprocess.PIPE)
        assert waiter.stdout.readline() == "interrupted\n"
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 0)


def test_flock_of_a_directory_is_local_to_the_mount(mounts):
    with open_descriptor(mounts[0], os.O_RDONLY) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        for mount_path, is_available in zip(mounts, [False, True]):
            with open_descriptor(mount_path, os.O_RDONLY) as descriptor:
                assert try_lock(fcntl.flock, descriptor) == is_available
