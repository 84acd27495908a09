"""`cluster up` and `cluster down`."""

import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness import (ARENAFS, TIMEOUT_SECONDS, expect_failure, get_process_state,
                     list_mount_points, run_arenafs, wait_until)


def get_pids(cluster):
    return {name: cluster.get_pid(name) for name in cluster.get_names()}


def assert_mounts_work(cluster):
    data = os.urandom(100_000)
    mount_paths = cluster.get_mount_paths()
    assert sorted(list_mount_points(cluster.directory)) == sorted(mount_paths)
    for writer, reader in zip(mount_paths, reversed(mount_paths)):
        (writer / "probe").write_bytes(data + writer.name.encode())
        assert (reader / "probe").read_bytes() == data + writer.name.encode()


def assert_stopped(cluster, pids):
    assert {get_process_state(pid) for pid in pids.values()} <= {"X", "Z"}
    assert list_mount_points(cluster.directory) == []
    assert cluster.get_names() == []


def test_default_layout(create_cluster):
    cluster = create_cluster("name with spaces")
    cluster.start()
    assert cluster.get_names("metadata") == ["metadata-0", "metadata-1", "metadata-2"]
    assert cluster.get_names("block") == ["block-0", "block-1"]
    assert cluster.get_names("mount") == ["mount-0", "mount-1", "mount-2", "mount-3"]
    for name in cluster.get_names():
        assert (cluster.directory / "log" / f"{name}.log").is_file()
        assert os.getsid(cluster.get_pid(name)) == cluster.get_pid(name)
    for name in cluster.get_names("metadata"):
        assert any((cluster.directory / name).iterdir())
    lun_paths = cluster.get_lun_paths()
    assert sorted(lun_paths) == sorted((cluster.directory / "luns").iterdir())
    assert len(lun_paths) == 8
    assert sum(path.stat().st_blocks * 512 for path in lun_paths) < 64 << 20
    assert cluster.get_status()["capacity_bytes"] == 8 << 30
    assert cluster.load_config()["arena_size"] == "128MiB"
    assert_mounts_work(cluster)


@pytest.mark.parametrize("flags", [
    {"metadata_servers": 1, "block_servers": 1, "mounts": 1, "size": "2M"},
    {"metadata_servers": 5, "block_servers": 3, "size": "100MB", "arena_size": "3M"},
    {"size": "8T"},
], ids=["smallest", "uneven", "large"])
def test_other_dimensions_work(start_cluster, flags):
    cluster = start_cluster(**flags)
    assert_mounts_work(cluster)
    cluster.start(**flags)


def test_data_directory_holds_the_luns_of_one_cluster(start_cluster, create_cluster,
                                                      scratch_directory):
    data_directory = scratch_directory / "array"
    cluster = start_cluster(data_dir=data_directory)
    assert sorted(cluster.get_lun_paths()) == sorted(data_directory.iterdir())
    assert not (cluster.directory / "luns").exists()
    other_cluster = create_cluster("other")
    expect_failure("cluster", "up", other_cluster.directory, "--data-dir", data_directory,
                   message="lun-0.img already exists")
    assert os.listdir(other_cluster.directory) == []
    assert_mounts_work(cluster)


def test_up_restarts_only_dead_processes(cluster):
    old_pids = get_pids(cluster)
    cluster.start()
    assert get_pids(cluster) == old_pids
    dead_names = {cluster.get_leader(), "block-1", "mount-0"}
    # Does not wait for the exits, as `kill -9 PID; arenafs cluster up DIR` does not.
    cluster.send_signal(signal.SIGKILL, *dead_names)
    cluster.start()
    assert {name for name, pid in get_pids(cluster).items() if pid != old_pids[name]} == dead_names
    assert_mounts_work(cluster)


def test_up_restarts_an_unmounted_mount(cluster):
    subprocess.run(["fusermount3", "-u", cluster.get_mount_path(1)], check=True)
    cluster.start()
    assert_mounts_work(cluster)


def test_up_reports_paused_processes_and_leaves_them(cluster):
    cluster.pause("mount-1", "metadata-2")
    result = run_arenafs("cluster", "up", cluster.directory)
    assert "mount-1 is paused" in result.stderr and "metadata-2 is paused" in result.stderr
    assert get_process_state(cluster.get_pid("mount-1")) == "T"


def test_up_waits_for_a_new_process_that_stops_for_a_moment(cluster):
    old_pid = cluster.get_pid("block-1")
    cluster.kill("block-1")
    command = cluster.start_child(ARENAFS, "cluster", "up", cluster.directory,
                                  stderr=subprocess.PIPE)
    pid = old_pid
    while pid == old_pid and command.poll() is None:
        with suppress(FileNotFoundError, ValueError):
            pid = cluster.get_pid("block-1")
    cluster.pause("block-1")
    time.sleep(0.3)
    cluster.resume("block-1")
    assert "paused" not in command.communicate(timeout=TIMEOUT_SECONDS)[1]
    assert command.returncode == 0


def test_up_refills_a_deleted_replica_directory(cluster):
    (cluster.get_mount_path(0) / "file").write_text("kept")
    cluster.kill("metadata-1")
    shutil.rmtree(cluster.directory / "metadata-1")
    cluster.start()
    cluster.kill("metadata-0")
    assert (cluster.get_mount_path(1) / "file").read_text() == "kept"


def test_reused_pid_is_neither_trusted_nor_signalled(cluster):
    unrelated_process = cluster.start_child("sleep", 600)
    for action in (cluster.start, cluster.stop):
        cluster.kill("mount-0")
        (cluster.directory / "run/mount-0.pid").write_text(f"{unrelated_process.pid}\n")
        action()
    assert unrelated_process.poll() is None


def test_later_flags_must_match_except_more_mounts(cluster, scratch_directory):
    pids = get_pids(cluster)
    for flag, value in [("--mounts", 1), ("--metadata-servers", 5), ("--block-servers", 1),
                        ("--size", "2GiB"), ("--arena-size", "1MiB"),
                        ("--data-dir", scratch_directory)]:
        expect_failure("cluster", "up", cluster.directory, flag, value,
                       message=f"{flag} {value} contradicts the existing cluster")
    assert get_pids(cluster) == pids
    cluster.start(mounts=3, size="1024M", data_dir=cluster.directory / "luns")
    cluster.stop()
    cluster.start()
    assert len(cluster.get_names("mount")) == 3
    assert_mounts_work(cluster)


def test_concurrent_calls_start_one_cluster(create_cluster):
    cluster = create_cluster()
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda _: cluster.start(mounts=2, size="1G"), range(4)))
    assert_mounts_work(cluster)
    assert cluster.read_log("block-0").count("block-0 started") == 1


def test_concurrent_clusters_get_distinct_non_ephemeral_ports(create_cluster):
    clusters = [create_cluster(f"cluster-{index}") for index in range(4)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda cluster: cluster.start(mounts=1, size="64M"), clusters))
    ports = [int(cluster.get_address(name).split(":")[1]) for cluster in clusters
             for name in cluster.get_names("metadata") + cluster.get_names("block")]
    assert len(set(ports)) == 20
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    assert not [port for port in ports if first <= port <= last]


def test_failed_format_leaves_nothing(create_cluster):
    cluster = create_cluster()
    result = subprocess.run(
        ["bash", "-c", 'trap "" XFSZ; ulimit -f 1024; exec "$@"', "limit", ARENAFS, "cluster", "up",
         cluster.directory], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1 and "format" in result.stderr
    assert [path for path in cluster.directory.rglob("*") if path.is_file()] == []
    cluster.start(mounts=1, size="64M")
    assert_mounts_work(cluster)


def test_interrupted_creation_is_repeated(cluster):
    cluster.stop()
    # The state of a call that was killed just before it finished formatting.
    cluster.config_path.rename(cluster.directory / ".unformatted.toml")
    cluster.start(mounts=2, size="64M")
    assert cluster.get_status()["capacity_bytes"] == 64 << 20


def test_lost_configuration_does_not_cause_a_format(cluster):
    (cluster.get_mount_path(0) / "file").write_text("kept")
    cluster.stop()
    saved_path = cluster.config_path.rename(cluster.directory / "saved.toml")
    expect_failure("cluster", "up", cluster.directory, message="already exists")
    saved_path.rename(cluster.config_path)
    cluster.start()
    assert (cluster.get_mount_path(1) / "file").read_text() == "kept"


def test_failed_process_is_reported_with_its_log(cluster):
    cluster.kill("block-1")
    lun_path = cluster.get_lun_paths()[1]
    lun_path.rename(cluster.directory / "moved")
    result = run_arenafs("cluster", "up", cluster.directory, check=False)
    assert result.returncode == 1
    assert "block-1 exited" in result.stderr and str(lun_path) in result.stderr
    assert cluster.is_running("mount-0")


def test_occupied_port_is_reported(cluster):
    cluster.kill("block-1")
    host, port = cluster.get_address("block-1").split(":")
    with socket.create_server((host, int(port))):
        expect_failure("cluster", "up", cluster.directory, message=f"its address {host}:{port}")


@pytest.mark.parametrize("name", ["mount-1", "block-0", "metadata-0"])
@pytest.mark.parametrize("has_pid_file", [True, False])
def test_process_started_by_hand_is_left_alone(cluster, name, has_pid_file):
    cluster.kill(name)
    process = cluster.start_process(name, cluster.write_config_variant("own.toml", {}))
    cluster.start()
    if not has_pid_file:
        (cluster.directory / "run" / f"{name}.pid").unlink()
        cluster.start()
        assert name not in cluster.get_names()
    assert process.poll() is None
    assert_mounts_work(cluster)
    process.terminate()
    assert process.wait(TIMEOUT_SECONDS) == 0


def test_down_commits_open_files_and_fences_nobody(cluster):
    pids = get_pids(cluster)
    writer = cluster.start_child("bash", "-c", 'exec >"$1"; printf pending; exec sleep 600',
                                 "writer", cluster.get_mount_path(0) / "file")
    wait_until(lambda: Path(f"/proc/{writer.pid}/comm").read_text() == "sleep\n", "the write")
    cluster.stop()
    assert_stopped(cluster, pids)
    cluster.stop()
    cluster.start()
    assert (cluster.get_mount_path(1) / "file").read_text() == "pending"
    assert cluster.get_status()["fence_count"] == 0


@pytest.mark.parametrize("paused_prefixes, killed_prefixes", [
    ([""], []), ([], [""]), (["mount"], ["metadata", "block"]), (["metadata"], ["mount"]),
], ids=["all-paused", "all-dead", "servers-dead", "mounts-dead"])
def test_down_handles_paused_and_dead_processes(cluster, paused_prefixes, killed_prefixes):
    pids = get_pids(cluster)
    for prefix in paused_prefixes:
        cluster.pause(*cluster.get_names(prefix))
    for prefix in killed_prefixes:
        cluster.kill(*cluster.get_names(prefix))
    cluster.stop()
    assert_stopped(cluster, pids)
    cluster.start()
    assert_mounts_work(cluster)


@pytest.mark.long
def test_120_mounts(start_cluster):
    cluster = start_cluster(mounts=120, size="8G")
    assert_mounts_work(cluster)
    pids = get_pids(cluster)
    cluster.stop()
    assert_stopped(cluster, pids)
