"""What programs observe while mounts, servers and connections fail."""

import errno
import fcntl
import os
import subprocess
import sys

import pytest

from file_agent import FileAgent, generate_data
from harness import wait_until
from system_calls import KIB, MIB, get_used_bytes, repeat_in_background, wait_for_reclaim
from tcp_proxy import BLACK_HOLE, FORWARD, Direction

# The period is a prime, so that misplaced bytes differ. No byte is zero.
PATTERN = bytes(range(1, 252))
WRITE_SCRIPT = f"""import sys, time
with open(sys.argv[1], "wb", 0) as file:
    while file.write({PATTERN} * 100):
        time.sleep(0.005)
"""


def list_failed_close_paths(cluster):
    return {event["path"] for event in cluster.get_events() if event["kind"] == "failed_close"}


def test_orphan_inode_is_freed_after_the_fence(cluster, paths):
    agent = FileAgent(cluster)
    agent.create_file(paths[0], 1, 3 * MIB)
    paths[1].unlink()
    wait_for_reclaim(paths[1].parent)
    assert get_used_bytes(paths[1].parent) >= 3 * MIB
    cluster.kill("mount-0")
    wait_until(lambda: get_used_bytes(paths[1].parent) == 0, "the space was freed")
    assert [fence["member"] for fence in cluster.get_fences()] == ["mount-0"]


@pytest.mark.parametrize("killed_count", [1, 3])
def test_failed_lookup_is_never_an_absence(cluster, mounts, killed_count):
    def read_entry(index):
        try:
            assert (mounts[0] / "directory" / str(index % 50)).stat().st_size == 0
            assert len(os.listdir(mounts[0] / "directory")) == 50
        except OSError as error:
            return error.errno
        return 0

    (mounts[1] / "directory").mkdir()
    for index in range(50):
        (mounts[1] / "directory" / str(index)).touch()
    with repeat_in_background(read_entry) as results:
        cluster.kill(*(cluster.get_names("metadata") if killed_count == 3
                       else [cluster.get_leader()]))
        if killed_count == 3:
            wait_until(lambda: errno.EIO in results, "the lease lapsed")
            cluster.start()
        cluster.wait_until_writable(0)
        result_count = len(results)
        wait_until(lambda: 0 in results[result_count:], "a lookup succeeded")
    assert set(results) <= {0, errno.EIO}


@pytest.mark.parametrize("kills_leader", [False, True])
@pytest.mark.parametrize("call", [
    ("mkdir", "new"), ("open", "new", os.O_CREAT | os.O_EXCL), ("link", "file", "new"),
    ("rename", "file", "new"), ("unlink", "file")], ids=lambda call: call[0])
def test_mutation_with_a_lost_reply_applies_once(cluster, mounts, call, kills_leader):
    (mounts[1] / "file").touch()
    cluster.enable_disk_stalls(*cluster.get_names("metadata"))
    proxies = cluster.insert_proxies([0]).store
    agent = FileAgent(cluster)
    agent.run_call("chdir", mounts[0])
    # The lookups are answered, but the mutation is not committed before replies are discarded.
    with cluster.stall_disks(*cluster.get_names("metadata")):
        agent.start_call(*call)
        cluster.wait_for_stalled_call(cluster.get_leader())
        proxies.set_policy(BLACK_HOLE, Direction.REPLIES)
    # A listing is not atomic, so one that overlaps the rename can have both names.
    expected_names = {"rename": {"new"}, "unlink": set()}.get(call[0], {"file", "new"})
    wait_until(lambda: set(os.listdir(mounts[1])) == expected_names, "the mutation was applied")
    if kills_leader:
        cluster.kill(cluster.get_leader())
    proxies.set_policy(FORWARD)
    assert agent.wait_for_outcome().error_number == 0
    assert set(os.listdir(mounts[0])) == expected_names


def test_follower_reads_a_prefix_when_the_writer_is_killed(cluster, paths):
    paths[0].touch()
    cluster.start_child(sys.executable, "-c", WRITE_SCRIPT, paths[1], stderr=subprocess.DEVNULL)
    data = bytearray()
    with open(paths[0], "rb", 0) as file:
        with repeat_in_background(lambda _: data.extend(file.read(64 * KIB))):
            wait_until(lambda: len(data) > 2 * MIB, "the follower read 2 MiB")
            cluster.kill("mount-1")
            cluster.wait_for_confirmed_fences(["mount-1"])
        data.extend(file.read())
    assert data == (PATTERN * (len(data) // len(PATTERN) + 1))[:len(data)]
    assert paths[0].read_bytes() == data


@pytest.mark.cluster_flags(size="32M")
def test_full_disk_fails_a_call_and_lists_the_path(cluster, paths):
    agent = FileAgent(cluster)
    descriptor = agent.create_file(paths[0], 1, KIB)
    outcomes = [agent.try_call("write_data", descriptor, 2, MIB) for _ in range(40)]
    outcomes.append(agent.try_call("close", descriptor))
    assert outcomes[-1].error_number == errno.ENOSPC
    assert {outcome.error_number for outcome in outcomes} == {0, errno.ENOSPC}
    wait_until(lambda: list_failed_close_paths(cluster) == {"/file"}, "the path was listed")
    assert (generate_data(1, KIB) + generate_data(2, MIB) * 40).startswith(paths[1].read_bytes())
    paths[1].unlink()
    wait_until(lambda: get_used_bytes(paths[1].parent) == 0, "the space was freed")
    paths[0].write_bytes(bytes(8 * MIB))


@pytest.mark.parametrize("call", ["close", "fsync"])
def test_fenced_mount_reports_lost_writes_and_works_again(cluster, paths, call):
    paths[1].with_name("input").write_bytes(b"plate")
    agent = FileAgent(cluster)
    reader = agent.run_call("open", paths[0].with_name("input"), os.O_RDONLY)
    writer = agent.create_file(paths[0], 1, KIB)
    agent.run_call("write_data", writer, 2, KIB)
    with cluster.pause_processes("mount-0"):
        cluster.wait_for_confirmed_fences(["mount-0"])
        paths[1].write_bytes(b"rendered again")
    cluster.wait_until_writable(0)
    assert agent.try_call(call, writer).error_number == errno.EIO
    assert list_failed_close_paths(cluster) == {"/file"}
    assert agent.run_call("read_data", reader, KIB) == b"plate".hex()
    assert paths[0].read_bytes() == b"rendered again"
    paths[0].write_bytes(b"new")
    assert paths[1].read_bytes() == b"new"


@pytest.mark.parametrize("outlasts_lease", [False, True])
def test_descriptors_work_after_every_server_restarts(cluster, paths, outlasts_lease):
    def is_suspended():
        return agent.try_call("stat", paths[0].with_name("absent")).error_number == errno.EIO

    paths[1].write_bytes(generate_data(1, MIB))
    agent = FileAgent(cluster)
    reader = agent.run_call("open", paths[0], os.O_RDONLY)
    writer = agent.create_file(paths[0].with_name("output"), 2, KIB)
    paths[1].unlink()
    cluster.kill(*cluster.get_names("metadata"), *cluster.get_names("block"))
    if outlasts_lease:
        wait_until(is_suspended, "the lease lapsed")
    cluster.start()
    for index in (0, 1):
        cluster.wait_until_writable(index)
    wait_for_reclaim(paths[1].parent)
    assert agent.run_call("read_data", reader, MIB) == generate_data(1, MIB).hex()
    agent.run_call("write_data", writer, 3, KIB)
    agent.run_call("close", writer)
    assert paths[1].with_name("output").read_bytes() == (
        generate_data(2, KIB) + generate_data(3, KIB))


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("lock_call", ["lockf", "flock"])
def test_lock_of_a_dead_holder_passes_after_the_fence(cluster, paths, is_killed, lock_call):
    holder, waiter = FileAgent(cluster), FileAgent(cluster)
    descriptor = holder.create_file(paths[0], 1, KIB)
    lock_arguments = [os.F_LOCK, 0] if lock_call == "lockf" else [fcntl.LOCK_EX]
    holder.run_call(lock_call, descriptor, *lock_arguments)
    waiter.start_call(lock_call, waiter.run_call("open", paths[1], os.O_RDWR), *lock_arguments)
    (cluster.kill if is_killed else cluster.pause)("mount-0")
    assert waiter.wait_for_outcome().error_number == 0
    assert [fence["member"] for fence in cluster.get_fences()] == ["mount-0"]
    if not is_killed:
        cluster.resume("mount-0")
        cluster.wait_until_writable(0)
    assert holder.try_call("write_data", descriptor, 2, KIB).error_number == (
        errno.ENOTCONN if is_killed else errno.EIO)
    assert paths[1].read_bytes() == generate_data(1, KIB)
