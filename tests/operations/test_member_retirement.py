"""The retirement of mounts and scrubbers, while other mounts are under load."""

import fcntl
import json
import os
import signal
import subprocess
import sys

from administration import expect_refusal
from harness import TIMEOUT_SECONDS, wait_until

LOCK_HOLDER = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"committed")
os.fsync(descriptor)
print(flush=True)
sys.stdin.read()
"""


def get_member_states(cluster):
    return {member["name"]: member["state"] for member in cluster.get_status()["members"]}


def list_retired_names(cluster):
    output = cluster.run_command("member", "list-retired", "--json").stdout
    return [member["name"] for member in json.loads(output)]


def test_retire_a_running_mount_and_allow_it_again(start_cluster, start_load):
    cluster = start_cluster(mounts=3)
    load = start_load(cluster, mount_count=2)
    holder = cluster.start_child(sys.executable, "-c", LOCK_HOLDER,
                                 cluster.get_mount_path(2) / "locked",
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert holder.stdout.readline() == "\n"
    assert cluster.get_member("mount-2")["arena_count"] > 0

    expect_refusal(cluster, "member", "retire", "mount-9", message="no member has name=mount-9")
    expect_refusal(cluster, "member", "retire", "mount-2", message="holds a lease")
    cluster.run_command("member", "retire", "mount-2", "--force")
    cluster.run_command("member", "retire", "mount-2")
    with open(cluster.get_mount_path(0) / "locked", "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        assert file.read() == b"committed"
        file.write(b" and continued")
    holder.kill()
    fence = next(event for event in cluster.get_events() if event["kind"] == "fence")
    assert fence["cause"] == "retired by an administrator" and fence["confirmation_time"]

    cluster.run_command("transfer-leadership")
    wait_until(lambda: "mount-2 is retired" in cluster.read_log("mount-2"), "it was refused")
    assert "mount-2" not in get_member_states(cluster)
    assert list_retired_names(cluster) == ["mount-2"]

    cluster.run_command("member", "allow", "mount-2")
    assert list_retired_names(cluster) == []
    wait_until(lambda: os.path.exists(cluster.get_mount_path(2) / "locked"), "it rejoined")
    assert (cluster.get_mount_path(2) / "locked").read_bytes() == b"committed and continued"
    load.stop_and_check()


def test_retired_keys_cannot_join_after_a_restart_of_the_store(cluster):
    names = ["mount-1", "scrubber-0"]
    cluster.kill(*names, signal_number=signal.SIGTERM)
    for name in names:
        cluster.run_command("member", "retire", name)
    cluster.kill(*cluster.get_names("metadata-"))
    for name in cluster.get_names("metadata-"):
        cluster.start_process(name)
    cluster.run_command("wait-healthy")
    for name in names:
        assert cluster.start_process(name).wait(TIMEOUT_SECONDS) == 1
        assert f"arenafs member allow {name}" in cluster.read_log(name)
    assert get_member_states(cluster).keys() == {"mount-0"}

    for name in names:
        cluster.run_command("member", "allow", name)
    cluster.start()
    assert [get_member_states(cluster)[name] for name in names] == ["live", "live"]


def test_events_since_selects_by_age(cluster):
    cluster.run_command("fence", "mount-0")
    assert [event["member"] for event in cluster.run_json_command("events", "--since", "1h")] == [
        "mount-0"]
    assert cluster.run_json_command("events", "--since", "0s") == []
