"""No write of a fenced host lands on Linux's targets. test_guest.py runs this file."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from guest_array import clear_reservation, create_array, write_through_path
from harness import wait_until
from lun_writers import BLOCK_SIZE, read_first_byte
from tcp_proxy import FORWARD, HOLD

FIRST_DELAYED_BLOCK = 1024
DELAYED_BLOCK_INDEXES = itertools.count(FIRST_DELAYED_BLOCK)


@pytest.fixture(scope="module")
def array(reservation_method):
    return create_array(reservation_method, 1, 2 * FIRST_DELAYED_BLOCK * BLOCK_SIZE,
                        delayed_offset=FIRST_DELAYED_BLOCK * BLOCK_SIZE)


@pytest.fixture(scope="module")
def hosts(array):
    return [array.connect_host(name) for name in "abc"]


@pytest.fixture
def start_host_writer(array, start_writer):
    return lambda host: start_writer(host.name, host.devices[0], array.method)


@pytest.fixture
def writers(hosts, start_host_writer):
    return [start_host_writer(host) for host in hosts[:2]]


def list_writable_paths(host):
    return [index for index in range(2) if write_through_path(host, index, 0)]


def move_reservation(writers, holder_index):
    """Only these two writers have a key, so either holds the reservation."""
    identities = [writer.register_identity() for writer in writers]
    assert writers[holder_index].fence_identity(identities[1 - holder_index]) == "ok"


def test_fenced_host_cannot_write_until_it_registers(array, hosts, writers):
    old_owner, new_owner = writers
    identity, _ = [writer.register_identity() for writer in writers]
    assert old_owner.run_command("check") == "ok"
    assert [list_writable_paths(host) for host in hosts] == [[0, 1], [0, 1], []]
    assert new_owner.fence_identity(identity) == "ok"
    assert new_owner.fence_identity(identity) == "ok"
    assert [list_writable_paths(host) for host in hosts] == [[], [0, 1], []]
    assert [new_owner.run_command(command) for command in ("check", "write 1")] == ["ok", "ok"]
    assert old_owner.run_command("write 1").startswith("error")
    assert old_owner.run_command("check").startswith("fenced")
    assert read_first_byte(array.images[0], 1) == b"b"

    old_owner.register_identity()
    assert new_owner.fence_identity(identity) == "ok"
    assert list_writable_paths(hosts[0]) == [0, 1]
    assert old_owner.run_command("write 1") == "ok"


def test_fenced_host_cannot_fence_its_successor(hosts, writers):
    identities = [writer.register_identity() for writer in writers]
    assert writers[0].fence_identity(identities[1]) == "ok"
    assert writers[1].fence_identity(identities[0]).startswith("fenced")
    assert list_writable_paths(hosts[0]) == [0, 1]


def test_second_process_of_host_cannot_register(hosts, writers, start_host_writer):
    writers[0].register_identity()
    assert "another process" in start_host_writer(hosts[0]).run_command("register")


def test_server_that_could_not_fence_cannot_register(array, hosts, start_writer):
    writer = start_writer("a", hosts[0].devices[0], array.method,
                          prefix=("setpriv", "--bounding-set", "-sys_admin"))
    expected_message = {"scsi": "requires CAP_SYS_ADMIN", "nvme": "Permission denied"}
    assert expected_message[array.method] in writer.run_command("register")


@contextmanager
def delay_write(array, host, path_index=0):
    """Starts a write that the array delays. Yields a function that returns whether it landed."""
    block_index = next(DELAYED_BLOCK_INDEXES)
    with ThreadPoolExecutor() as executor:
        executor.submit(write_through_path, host, path_index, block_index)
        wait_until(array.count_pending_writes, "the array accepted the write")
        assert read_first_byte(array.images[0], block_index) == b"\0"
        yield lambda: read_first_byte(array.images[0], block_index) == host.name.encode()


@pytest.mark.parametrize("path_index", [0, 1])
@pytest.mark.parametrize("holder_index", [0, 1], ids=["old_holder", "new_holder"])
def test_fence_waits_for_write_inside_array(array, hosts, writers, holder_index, path_index):
    move_reservation(writers, holder_index)
    identity, _ = [writer.register_identity() for writer in writers]
    with delay_write(array, hosts[0], path_index) as has_landed:
        assert writers[1].fence_identity(identity) == "ok"
        assert has_landed()


def test_registration_waits_for_write_of_crashed_boot(array, hosts, writers, start_writer):
    """The connections of host c stand for those that server a opens after a reboot."""
    move_reservation(writers, 1)
    writers[0].register_identity()
    successor = start_writer("a", hosts[2].devices[0], array.method)
    with delay_write(array, hosts[0]) as has_landed:
        identity = successor.register_identity()
        assert has_landed()
    assert writers[1].fence_identity(identity) == "ok"


def test_fence_waits_for_write_that_preceded_the_reservation(array, hosts, writers):
    """An empty identity stands for a server without a fence method."""
    clear_reservation(hosts[2].path_devices[0][0])
    with delay_write(array, hosts[2]) as has_landed:
        writers[1].register_identity()
        reply = writers[1].fence_identity("")
        if array.method == "scsi":
            assert reply == "ok" and has_landed()
        else:
            assert "NVMe cannot wait" in reply
    assert list_writable_paths(hosts[2]) == []


def test_write_held_in_network_is_refused(array, hosts, writers):
    identity, _ = [writer.register_identity() for writer in writers]
    hosts[0].proxies.set_policy(HOLD)
    try:
        writers[0].send_command("write 2")
        wait_until(lambda: hosts[0].proxies.count_buffered_request_bytes() >= BLOCK_SIZE,
                   "the write was held")
        assert writers[1].fence_identity(identity) == "ok"
        assert writers[1].run_command("write 2") == "ok"
    finally:
        hosts[0].proxies.set_policy(FORWARD)
    assert writers[0].read_reply().startswith("error")
    assert read_first_byte(array.images[0], 2) == b"b"


def test_path_that_missed_a_registration_cannot_write(array, hosts, writers):
    if array.method == "nvme":
        pytest.skip("an NVMe registration belongs to a host, not to a path")
    writers[0].register_identity()
    assert [writers[0].run_command("check") for _ in range(2)] == ["ok", "ok"]
    state_path = Path("/sys/block", hosts[0].path_devices[1][0].name, "device/state")
    state_path.write_text("offline\n")
    try:
        identity, _ = [writer.register_identity() for writer in writers]
    finally:
        state_path.write_text("running\n")
    assert writers[0].run_command("check").startswith("fenced")
    assert writers[1].fence_identity(identity) == "ok"
    assert list_writable_paths(hosts[0]) == []
    writers[0].register_identity()
    assert list_writable_paths(hosts[0]) == [0, 1]


def test_removed_key_does_not_prove_a_fence(array, hosts, writers, start_host_writer):
    """The key is gone as soon as host b begins its abort, while the write is pending."""
    move_reservation(writers, 0)
    writers.append(start_host_writer(hosts[2]))
    identity, _, third_identity = [writer.register_identity() for writer in writers]
    with delay_write(array, hosts[0]) as has_landed:
        writers[1].send_command(f"fence {identity}")
        wait_until(lambda: not write_through_path(hosts[0], 1, 3), "the key was removed")
        assert not has_landed()
        reply = writers[2].fence_identity(identity)
        if array.method == "scsi":
            assert reply == "ok" and has_landed()
        else:
            assert "NVMe cannot wait" in reply
        writers[1].read_reply()
    assert writers[1].fence_identity(third_identity) == "ok"
