"""/metrics and /health of every role."""

import contextlib
import os
import re
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from fault_cluster import MIB
from file_agent import FileAgent
from harness import REPOSITORY, TIMEOUT_SECONDS, expect_failure, run_arenafs, wait_until
from monitored_cluster import fetch_response, find_program
from tcp_proxy import FORWARD, HOLD, Direction


def connect_to(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), TIMEOUT_SECONDS)


def count_descriptors(cluster, name):
    return len(os.listdir(f"/proc/{cluster.get_pid(name)}/fd"))


def test_status_shows_the_version_of_every_process(cluster):
    version = run_arenafs("--version").stdout.split()[1]

    def list_versions():
        status = cluster.get_status()
        return {process["name"]: process["version"] for process in
                status["metadata_servers"] + status["block_servers"] + status["members"]}

    wait_until(lambda: list_versions() == dict.fromkeys(cluster.get_names(), version),
               "every process has reported its version")
    assert cluster.run_command("status").stdout.count(f" {version}") == len(cluster.get_names())


def test_every_role_serves_documented_metrics_on_loopback(cluster):
    status = cluster.get_status()
    addresses = {process["name"]: process["metrics_address"] for process in
                 status["metadata_servers"] + status["block_servers"] + status["members"]}
    assert sorted(addresses) == cluster.get_names()
    listeners = [line.split()[1] for line in Path("/proc/net/tcp").read_text().splitlines()]
    metric_names = set()
    for name, address in addresses.items():
        assert f"0100007F:{int(address.split(':')[1]):04X}" in listeners
        cluster.wait_for_health(name, 200, "ok")
        scrape = cluster.scrape_metrics(name)
        assert address == cluster.get_metrics_address(name)
        scrape.get_value("arenafs_is_healthy", name=name, volume=cluster.load_config()["volume_id"])
        subprocess.run([find_program("promtool"), "check", "metrics"], input=scrape.text,
                       text=True, check=True)
        metric_names |= set(re.findall(r"^# TYPE (\w+)", scrape.text, re.MULTILINE))
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    assert set(re.findall(r"`((?:arenafs|process)_\w+)", manual)) == metric_names


def test_metrics_count_bytes_and_separate_cache_hits(cluster):
    data = os.urandom(5 * MIB)
    (cluster.get_mount_path(0) / "frame").write_bytes(data)
    path = cluster.get_mount_path(1) / "frame"
    assert path.read_bytes() == data
    writer, reader = cluster.scrape_metrics("mount-0"), cluster.scrape_metrics("mount-1")
    assert writer.get_value("arenafs_mount_written_bytes_total") == len(data)
    assert writer.get_value("arenafs_mount_operations_total", operation="create") == 1
    assert writer.get_value("arenafs_mount_flush_duration_seconds_count") >= 1
    assert reader.get_value("arenafs_mount_read_bytes_total") == len(data)
    assert reader.get_value("arenafs_mount_written_bytes_total") == 0
    assert reader.get_value("arenafs_member_array_read_bytes_total") >= len(data)
    assert writer.get_value("arenafs_member_array_written_bytes_total") >= len(data)
    assert sum(cluster.scrape_metrics(name).get_value("arenafs_block_written_bytes_total")
               for name in cluster.get_names("block")) >= len(data)
    histogram = "arenafs_member_store_request_duration_seconds"
    mutation_count = writer.get_value(f"{histogram}_count", operation="mutation")
    assert mutation_count >= 2
    assert writer.get_value(f"{histogram}_bucket", operation="mutation", le="+Inf") >= 2
    assert writer.get_value(f"{histogram}_sum", operation="mutation") > 0

    replicas = [cluster.scrape_metrics(name) for name in cluster.get_names("metadata")]
    for operation in ["query", "mutation", "renew"]:
        assert sum(replica.get_value("arenafs_store_requests_total", operation=operation)
                   for replica in replicas) >= 2
    assert all(replica.get_value("arenafs_raft_log_write_duration_seconds_count") > 0
               for replica in replicas)

    def has_hits_without_queries():
        before = cluster.scrape_metrics("mount-1")
        for _ in range(20):
            os.stat(path)
        after = cluster.scrape_metrics("mount-1")
        hit_count, query_count = (
            after.get_value(name) - before.get_value(name)
            for name in ["arenafs_mount_metadata_cache_hits_total", f"{histogram}_count"])
        return hit_count >= 20 and query_count == 0

    wait_until(has_hits_without_queries, "the cache answered 20 calls")


def test_health_names_each_problem(cluster):
    cluster.set_timers(membership_renewal="500ms", membership_lease="2s")
    survivor, *others = cluster.get_names("metadata")
    cluster.kill(*others)
    cluster.wait_for_health(survivor, 503, "no leader")
    for name in ["mount-0", "scrubber-0"]:
        cluster.wait_for_health(name, 503, "has lapsed")
        wait_until(lambda: cluster.scrape_metrics(name).get_value("arenafs_is_healthy") == 0,
                   "the gauge followed /health")
        assert cluster.scrape_metrics(name).get_value("arenafs_member_lease_remaining_seconds") == 0

    cluster.kill("block-0", survivor)
    for name in ["block-0", survivor]:
        cluster.start_process(name)
        wait_until(lambda: cluster.get_server(name)["state"] != "unreachable", f"{name} started")
    cluster.wait_for_health("block-0", 503, "LUN 0, 2, 4, 6: closed")
    assert cluster.scrape_metrics("block-0").get_value("arenafs_block_lun_is_healthy") == 0
    cluster.wait_for_health(survivor, 503, "recovering: ")
    assert "arenafs_free_bytes" not in cluster.scrape_metrics(survivor).text

    cluster.start()
    for name in cluster.get_names():
        cluster.wait_for_health(name, 200, "ok")


def test_stalled_disk_is_unhealthy(start_cluster):
    cluster = start_cluster(mounts=1, block_servers=1)
    cluster.enable_disk_stalls("block-0")
    agent = FileAgent(cluster)
    descriptor = agent.create_file(cluster.get_mount_path(0) / "frame", 1, 1000)
    # Acquires the write lease, which needs the watermark.
    agent.run_call("write_data", descriptor, 1, 1000)
    with cluster.stall_disks("block-0"):
        agent.run_call("write_data", descriptor, 1, 1000)
        cluster.wait_for_health("block-0", 503, "the disk is stalled")
    agent.run_call("close", descriptor)
    cluster.wait_for_health("block-0", 200, "ok")


def test_failed_read_is_unhealthy(start_cluster):
    cluster = start_cluster(block_servers=1)
    (cluster.get_mount_path(0) / "frame").write_bytes(os.urandom(MIB))
    for path in cluster.get_lun_paths():
        os.truncate(path, 2 * MIB)
    with pytest.raises(OSError):
        (cluster.get_mount_path(1) / "frame").read_bytes()
    for name in ["mount-1", "block-0"]:
        cluster.wait_for_health(name, 503, "a read has failed")
    cluster.wait_for_health("mount-0", 200, "ok")


def test_write_of_a_fenced_mount_is_counted_as_rejected(start_cluster):
    cluster = start_cluster(mounts=1)
    paths = cluster.insert_proxies([0])
    agent = FileAgent(cluster)
    descriptor = agent.create_file(cluster.get_mount_path(0) / "frame", 1, 16 * MIB)
    paths.array.set_policy(HOLD, Direction.REQUESTS)
    agent.run_call("write_data", descriptor, 2, 1000)
    agent.start_call("fsync", descriptor)
    wait_until(lambda: paths.array.count_buffered_request_bytes() > 1000, "the write was held")
    cluster.run_command("fence", "mount-0")
    paths.array.set_policy(FORWARD)
    assert agent.wait_for_outcome().error_number != 0
    wait_until(lambda: sum(
        cluster.scrape_metrics(name).get_value("arenafs_block_rejected_writes_total")
        for name in cluster.get_names("block")), "a write was rejected")
    assert cluster.scrape_metrics("mount-0").get_value("arenafs_member_fences_total") == 1
    assert agent.try_call("close", descriptor).error_number != 0
    assert cluster.scrape_metrics("mount-0").get_value("arenafs_mount_failed_closes_total") == 1


def test_slow_and_malformed_clients_do_no_harm(start_cluster):
    cluster = start_cluster(mounts=1, metadata_servers=1, block_servers=1)
    address = cluster.get_metrics_address("mount-0")
    endless_requests = [b"GET /", b"GET / HTTP/1.1\r\nA: ", b"GET /metrics HTTP/1.1\r\n\r\n",
                        b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
                        b"POST / HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n"]
    for prefix in endless_requests:
        with connect_to(address) as client, contextlib.suppress(ConnectionError):
            client.sendall(prefix)
            for _ in range(64):
                client.sendall(b"1" * MIB)
            raise AssertionError(f"the server accepted 64 MiB after {prefix}")
    for request in [b"\r\n\r\n", b"GET\r\n\r\n", b"GET // HTTP/9.9\r\n\r\n", os.urandom(4096),
                    b"GET http://[ HTTP/1.1\r\n\r\n", b"GET * HTTP/1.0\r\n\r\n",
                    b"GET /\x00 HTTP/1.1\r\nHost: \xff\r\n\r\n"]:
        with connect_to(address) as client:
            client.sendall(request)
            client.shutdown(socket.SHUT_WR)
            with contextlib.suppress(ConnectionError):
                assert b" 200 " not in client.recv(20), request
    assert fetch_response(address, "/metrics", method="DELETE")[0] == 501
    assert fetch_response(address, "/metrics", method="HEAD") == (200, "")
    assert fetch_response(address, "/../arenafs.toml")[0] == 404

    descriptor_count = count_descriptors(cluster, "mount-0")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(connect_to(address)) for _ in range(200)]
        for client in clients:
            client.sendall(b"GET /metr")
        assert fetch_response(address, "/health") == (200, "ok\n")
        (cluster.get_mount_path(0) / "frame").write_bytes(b"data")
        clients += [stack.enter_context(connect_to(address)) for _ in range(600)]
        wait_until(lambda: count_descriptors(cluster, "mount-0") > 256, "clients were accepted")
        assert count_descriptors(cluster, "mount-0") < descriptor_count + 600
        assert clients[0].recv(1) == b""
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
    assert cluster.get_member("mount-0")["state"] == "left"


def test_configuration_selects_the_address(start_cluster):
    cluster = start_cluster(mounts=1, metadata_servers=1, block_servers=1)

    def restart_mount(settings):
        cluster.restart_mounts([0], cluster.write_config_variant(
            "variant.toml", {"mount_port = 0": settings}))
        return cluster.get_member("mount-0")["metrics_address"]

    with socket.create_server(("127.0.0.2", 0)) as occupant:
        port = occupant.getsockname()[1]
        settings = f'host = "127.0.0.2"\nmount_port = {port}'
        address = restart_mount(settings)
        assert address.startswith("127.0.0.2:") and address != f"127.0.0.2:{port}"
        assert "serving metrics on a free port" in cluster.read_log("mount-0")
        cluster.wait_for_health("mount-0", 200, "ok")
    assert restart_mount(settings) == f"127.0.0.2:{port}"
    assert restart_mount("enabled = false") is None

    generation = cluster.get_member("mount-0")["generation"]
    path = cluster.write_config_variant("variant.toml", {"mount_port = 0": 'host = "[::1%none]"'})
    expect_failure("mount", "--config", path, "--name", "mount-0", cluster.directory / "log",
                   message="cannot serve metrics as [monitoring] says")
    assert cluster.get_member("mount-0")["generation"] == generation


def test_follower_with_a_stalled_log_is_unhealthy(start_cluster):
    cluster = start_cluster(mounts=1)
    cluster.enable_disk_stalls("metadata-0")
    cluster.run_command("transfer-leadership", "metadata-1")
    with cluster.stall_disks("metadata-0"):
        os.utime(cluster.get_mount_path(0))
        cluster.wait_for_health("metadata-0", 503, "log")
        assert "log write" in cluster.get_server("metadata-0")["problem"]
        result = cluster.run_command("wait-healthy", "--timeout", "1s", check=False)
        assert result.returncode == 1 and "metadata-0: a log write" in result.stderr
    cluster.wait_for_health("metadata-0", 200, "ok")
