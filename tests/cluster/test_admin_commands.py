"""`status`, `fence` and `events`."""

import json
import os

import pytest

from harness import expect_failure, wait_until


def get_server_states(status):
    return {server["name"]: server["state"]
            for server in status["metadata_servers"] + status["block_servers"]}


def test_status_reports_members_and_space(cluster):
    (cluster.get_mount_path(0) / "file").write_bytes(bytes(range(256)) * 16384)
    status = cluster.get_status()
    assert get_server_states(status)[status["leader"]] == "leader"
    assert status["capacity_bytes"] == 1 << 30
    assert 4 << 20 <= status["capacity_bytes"] - status["free_bytes"] < 5 << 20
    assert (status["fence_count"], status["rejected_write_count"]) == (0, 0)
    member = cluster.get_member("mount-0")
    assert member["state"] == "live" and member["generation"] > 0 and member["arena_count"] > 0
    text = cluster.run_command("status").stdout
    assert all(name in text for name in cluster.get_names())


def test_status_shows_unreachable_servers(cluster):
    old_leader = cluster.get_leader()
    cluster.pause(old_leader)
    cluster.kill("block-1")
    assert cluster.get_leader() != old_leader
    states = get_server_states(cluster.get_status())
    assert {name for name in states if states[name] == "unreachable"} == {old_leader, "block-1"}


def test_commands_without_a_leader_name_the_cause(cluster):
    cluster.kill("metadata-0", "metadata-1")
    wait_until(lambda: cluster.get_status()["leader"] is None, "the leader stepped down")
    for command in (["status"], ["status", "--json"], ["events"], ["fence", "mount-0"]):
        result = cluster.run_command(*command, check=False)
        assert result.returncode == 1
        assert "no leader" in result.stderr and "metadata-1: unreachable" in result.stderr


def test_fence_is_confirmed_and_listed_with_the_failed_file(cluster):
    generation = cluster.get_member("mount-0")["generation"]
    file_name = b"frame\n\xff.exr"
    descriptor = os.open(bytes(cluster.get_mount_path(0)) + b"/" + file_name,
                         os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"before")
    cluster.run_command("fence", "mount-0")
    assert cluster.get_status()["fence_count"] == 1
    wait_until(lambda: cluster.get_member("mount-0")["generation"] > generation, "the rejoin")
    with pytest.raises(OSError):
        os.write(descriptor, b"after")
    with pytest.raises(OSError):
        os.close(descriptor)

    events = cluster.get_events()
    [fence] = [event for event in events if event["kind"] == "fence"]
    assert (fence["member"], fence["generation"]) == ("mount-0", generation)
    assert fence["cause"] and fence["confirmation_time"] >= fence["time"]
    expected_path = "/" + file_name.decode(errors="replace")
    assert {event["path"] for event in events if event["kind"] == "failed_close"} == {expected_path}
    assert f"path={json.dumps(expected_path, ensure_ascii=False)}\n" in cluster.run_command(
        "events").stdout


def test_fence_of_an_unknown_member_fails(cluster):
    expect_failure("fence", "mount-9", "--config", cluster.config_path, message="mount-9")
    assert cluster.get_events() == []
