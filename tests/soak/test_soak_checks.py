"""Shows that each check of the soak can fail."""

import json
import os
import random
import socket
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack

import feature_load
import pytest
import restore_load
from event_counts import read_event_count
from file_agent import FileAgent
from harness import TIMEOUT_SECONDS, wait_until
from leak_checks import (ResourceMonitor, assert_connections_have_channels, assert_no_leaked_space,
                         delete_all_files, get_volume_usage, list_remote_ports,
                         wait_for_closed_pipes, wait_for_empty_volume)

LEAKING_PROGRAM = """
import os, sys, threading
retained_values = []
for line in sys.stdin:
    retained_values.append({expression})
    print(flush=True)
"""


@pytest.mark.parametrize("expression, expected_resources", [
    ("len(os.urandom(1 << 20))", []),
    ("os.urandom(1 << 20)", ["memory_kib"]),
    ("os.dup(0)", ["descriptor_count"]),
    ("threading.Thread(target=threading.Event().wait, daemon=True).start()", ["thread_count"])])
def test_monitor_reports_a_growing_resource(expression, expected_resources):
    with subprocess.Popen([sys.executable, "-c", LEAKING_PROGRAM.format(expression=expression)],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        monitor = ResourceMonitor({"program": process.pid})
        for _ in range(20):
            process.stdin.write(b"\n")
            process.stdout.readline()
            monitor.take_sample()
    resources = [resource for _, resource in monitor.list_leaks()]
    # With transparent huge pages, the stacks of leaked threads are also a memory leak.
    assert resources[-1:] == expected_resources


@pytest.mark.parametrize("leak_per_sample, expected_leaks", [(0, []), (1, ["descriptor_count"])])
def test_monitor_compares_samples_of_one_role(monkeypatch, leak_per_sample, expected_leaks):
    roles = 9 * ["follower"] + ["leader"] + 10 * ["leader"]
    monitor = ResourceMonitor({"replica": 0}, lambda _: role)
    for index, role in enumerate(roles):
        usage = {"descriptor_count": (70 if role == "leader" else 50) + index * leak_per_sample}
        monkeypatch.setattr("leak_checks.read_resource_usage", lambda *_: usage)
        monitor.take_sample()
    assert [resource for _, resource in monitor.list_leaks()] == expected_leaks


@pytest.mark.parametrize("max_connection_count, server_leak_per_sample, expected_leaks", [
    (10, 0, []),
    (11, 0, [("mount", "connections to block")]),
    (10, 1, [("block", "descriptor_count")])])
def test_monitor_checks_array_connections_against_their_bound(
        monkeypatch, max_connection_count, server_leak_per_sample, expected_leaks):
    monitor = ResourceMonitor({"mount": 0, "block": 1},
                              count_connections=lambda: Counter({("mount", "block"): count}))
    for index, count in enumerate(10 * [4] + 10 * [max_connection_count]):
        monkeypatch.setattr("leak_checks.read_resource_usage", lambda pid, _: {
            "descriptor_count": 50 + count + pid * index * server_leak_per_sample})
        monitor.take_sample()
    assert monitor.list_leaks() == expected_leaks


def test_remote_ports_include_only_open_connections():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
        with socket.create_connection(address), socket.create_connection(address):
            assert list_remote_ports(os.getpid()).count(address[1]) == 2
        assert address[1] not in list_remote_ports(os.getpid())


def test_remote_ports_omit_a_connection_that_the_peer_closed():
    with (socket.create_server(("127.0.0.1", 0)) as listener,
          socket.create_connection(listener.getsockname()) as connection):
        listener.accept()[0].close()
        assert connection.recv(1) == b""
        assert listener.getsockname()[1] not in list_remote_ports(os.getpid())


@pytest.mark.parametrize("growth_mib, expected_leaks", [(8, []), (9, [("mount-0", "memory_kib")])])
def test_large_mount_has_no_larger_tolerance(monkeypatch, growth_mib, expected_leaks):
    monitor = ResourceMonitor({"mount-0": 0})
    for size_mib in 10 * [200] + 10 * [200 + growth_mib]:
        monkeypatch.setattr("leak_checks.read_resource_usage",
                            lambda *_: {"memory_kib": size_mib * 1024, "descriptor_count": 0})
        monitor.take_sample()
    assert monitor.list_leaks() == expected_leaks


@pytest.mark.parametrize("is_closed_by_peer", [False, True])
def test_accepted_connection_is_a_leak_once_its_peer_has_closed(monkeypatch, is_closed_by_peer):
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        monitor = ResourceMonitor({"replica": os.getpid()},
                                  listening_ports_by_name={"replica": listener.getsockname()[1]})
        for accepted_count in range(1, 21):
            peer = stack.enter_context(socket.create_connection(listener.getsockname()))
            connection = stack.enter_context(listener.accept()[0])
            if is_closed_by_peer:
                peer.close()
                assert connection.recv(1) == b""
            monkeypatch.setattr("leak_checks.read_resource_usage",
                                lambda *_: {"descriptor_count": accepted_count})
            monitor.take_sample()
    assert bool(monitor.list_leaks()) == is_closed_by_peer


def test_pipe_check_fails_with_a_third_descriptor():
    with (subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                           stderr=subprocess.PIPE) as process,
          pytest.raises(AssertionError, match="had no pooled pipe")):
        wait_for_closed_pipes(process.pid, timeout=0.1)


def test_channel_check_fails_with_one_further_connection(start_cluster, monkeypatch):
    cluster = start_cluster(mounts=1, metadata_servers=1, block_servers=1)
    (cluster.get_mount_path(0) / "file").write_bytes(bytes(1 << 20))
    port = int(cluster.load_config()["block_servers"][0]["address"].rsplit(":", 1)[1])
    assert_connections_have_channels(cluster, "mount-0", [port])
    channel_count = read_event_count(cluster, "client.array_channel_created")
    monkeypatch.setattr("leak_checks.list_remote_ports", lambda _: (channel_count + 1) * [port])
    with pytest.raises(AssertionError, match="had a channel"):
        assert_connections_have_channels(cluster, "mount-0", [port], timeout=0.1)


def test_space_check_fails_while_an_unlinked_file_is_open(start_cluster):
    cluster = start_cluster(mounts=1, metadata_servers=1, block_servers=1)
    cluster.disable_trash()
    agent = FileAgent(cluster)
    descriptor = agent.create_file(cluster.get_mount_path(0) / "file", "seed", 1000)
    delete_all_files(cluster)
    with pytest.raises(AssertionError, match="the volume was empty"):
        wait_for_empty_volume(cluster, timeout=0.5)
    usage = get_volume_usage(cluster)
    assert (usage["used_bytes"], usage["inode_count"]) == (4096, 2)
    agent.run_call("close", descriptor)
    assert_no_leaked_space(cluster)


def test_space_check_fails_while_the_trash_keeps_a_file(start_cluster):
    cluster = start_cluster(mounts=1, metadata_servers=1, block_servers=1)
    (cluster.get_mount_path(0) / "file").write_bytes(bytes(1000))
    delete_all_files(cluster)
    wait_until(lambda: get_volume_usage(cluster)["trash_bytes"], "the file was reclaimed")
    with pytest.raises(AssertionError, match="the volume was empty"):
        wait_for_empty_volume(cluster, timeout=0.5)
    cluster.run_command("trash", "purge", "/")
    assert_no_leaked_space(cluster)


@pytest.mark.parametrize("check", restore_load.CHECKS)
def test_restore_check_fails_without_the_restore(cluster, monkeypatch, check):
    def run_command(*arguments):
        return None if arguments[1] == omitted_name else cluster.run_json_command(*arguments)

    monkeypatch.setattr(restore_load, "run_command", run_command)
    monkeypatch.setattr(restore_load, "MAX_IDLE_SECONDS", 0)
    generator = random.Random(1)
    omitted_name = None
    check(*cluster.get_mount_paths(), generator)
    omitted_name = "restore"
    with pytest.raises((AssertionError, FileNotFoundError)) as failure:
        check(*cluster.get_mount_paths(), generator)
    assert "assert_files" in [entry.name for entry in failure.traceback]


def test_every_feature_check_fails_on_unrelated_directories(scratch_directory):
    directories = [scratch_directory / name for name in ("first", "second")]
    for directory in directories:
        os.mkdir(directory)
    log_path = scratch_directory / "log"
    with (open(log_path, "w") as log,
          subprocess.Popen([sys.executable, feature_load.__file__, *directories],
                           stdout=subprocess.PIPE, stderr=log) as process):
        try:
            wait_until(lambda: all(check.__name__ in log_path.read_text()
                                   for check in feature_load.CHECKS), "every check failed")
        finally:
            process.terminate()
        reports = json.loads(process.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert process.returncode == 1
    assert all(report["violations"] and not report["passed_count"] for report in reports.values())
