"""Transfers of the leadership, rolling restarts and changes of the replica set, under load."""

import json
import signal

from administration import edit_config, expect_refusal, make_replica_entry, pop_server
from harness import run_arenafs, wait_until


def list_replicas(cluster):
    """Returns the role of each replica, by name."""
    report = json.loads(cluster.run_command("replica", "list", "--json").stdout)
    return {replica["name"]: replica["role"] for replica in report["replicas"]}


def get_replica_problem(name, config_path):
    output = run_arenafs("status", "--json", "--config", config_path, check=False).stdout
    return next(server["problem"] for server in json.loads(output)["metadata_servers"]
                if server["name"] == name)


def start_new_replicas(cluster, indexes, unlisted_names=()):
    """Lists the replicas `indexes` in the configuration, in place of `unlisted_names`."""
    with edit_config(cluster) as config:
        for name in unlisted_names:
            pop_server(config["metadata_servers"], name)
        config["metadata_servers"] += [make_replica_entry(cluster, index) for index in indexes]
    for index in indexes:
        cluster.start_server(f"metadata-{index}")


def test_transfer_leadership(cluster, start_load):
    load = start_load(cluster)
    for name in 2 * cluster.get_names("metadata-"):
        cluster.run_command("transfer-leadership", name)
        assert cluster.get_leader() == name
        load.wait_for_progress()
    term = cluster.get_status()["term"]
    cluster.run_command("transfer-leadership", "metadata-2")
    assert cluster.get_status()["term"] == term
    cluster.run_command("transfer-leadership")
    assert cluster.get_leader() != "metadata-2"

    expect_refusal(cluster, "transfer-leadership", "block-0", message="not a voting replica")
    cluster.kill("metadata-2")
    expect_refusal(cluster, "transfer-leadership", "metadata-2", message="does not answer")
    load.stop_and_check()


def test_restart_every_server_in_turn(cluster, start_load):
    load = start_load(cluster)
    for name in cluster.get_names("metadata-") + cluster.get_names("block-"):
        if name.startswith("metadata-"):
            cluster.run_command("transfer-leadership", name)
        cluster.kill(name, signal_number=signal.SIGTERM)
        assert name.startswith("block-") or "handed the leadership to" in cluster.read_log(name)
        expect_refusal(cluster, "wait-healthy", "--timeout", "100ms", message=name)
        cluster.start_process(name)
        cluster.run_command("wait-healthy")
        status = cluster.get_status()
        assert not any(server["problem"]
                       for server in status["metadata_servers"] + status["block_servers"])
        load.wait_for_progress()
    load.stop_and_check()


def test_replace_every_replica_by_one_with_another_name_and_address(cluster, start_load):
    load = start_load(cluster)
    founders_config_path = cluster.write_config_variant("founders.toml", {})

    # A dead replica.
    cluster.kill("metadata-0")
    start_new_replicas(cluster, [3], unlisted_names=["metadata-0"])
    cluster.run_command("replica", "replace", "metadata-0", "metadata-3")
    load.wait_for_progress()

    # The leader, by a command that is interrupted and repeated.
    cluster.run_command("transfer-leadership", "metadata-1")
    start_new_replicas(cluster, [4], unlisted_names=["metadata-1"])
    arguments = ("replica", "replace", "metadata-1", "metadata-4")
    expect_refusal(cluster, *arguments, "--timeout", "1ms", message="repeat the command")
    assert list_replicas(cluster)["metadata-4"] == "learner"
    for _ in range(2):
        cluster.run_command(*arguments)
    cluster.kill("metadata-1")
    load.wait_for_progress()

    # A running follower.
    cluster.run_command("transfer-leadership", "metadata-3")
    start_new_replicas(cluster, [5], unlisted_names=["metadata-2"])
    cluster.run_command("replica", "replace", "metadata-2", "metadata-5")
    cluster.kill("metadata-2")
    assert list_replicas(cluster).keys() == {"metadata-3", "metadata-4", "metadata-5"}

    # No mount, scrubber or block server has a remaining replica in its configuration.
    cluster.kill("metadata-3")
    load.wait_for_progress()
    cluster.start_process("metadata-3")
    cluster.run_command("wait-healthy")

    # The founders return with their directories. They are a majority of their old group.
    for name in ("metadata-0", "metadata-1", "metadata-2"):
        cluster.start_process(name, founders_config_path)
    wait_until(lambda: "not a member" in get_replica_problem("metadata-2", founders_config_path),
               "a removed replica was refused")
    load.wait_for_progress()
    assert cluster.get_leader() in list_replicas(cluster)
    cluster.run_command("scrub", "run", "--wait")
    load.stop_and_check()


def test_grow_to_five_replicas_and_shrink_back(cluster, start_load):
    load = start_load(cluster)
    start_new_replicas(cluster, [3, 4])
    expect_refusal(cluster, "replica", "add", "metadata-3", message="expected 1, 3 or 5")
    cluster.run_command("replica", "add", "metadata-3", "metadata-4")
    assert sorted(list_replicas(cluster).values()) == 4 * ["follower"] + ["leader"]

    # Three founders could not survive this.
    cluster.kill("metadata-0", "metadata-1")
    load.wait_for_progress()
    expect_refusal(cluster, "replica", "remove", "metadata-3", "metadata-4",
                   message="only 2 of the resulting 4 voters would be available")
    assert len(list_replicas(cluster)) == 5
    cluster.start()
    cluster.run_command("wait-healthy")

    cluster.run_command("transfer-leadership", "metadata-4")
    cluster.run_command("replica", "remove", "metadata-3", "metadata-4")
    with edit_config(cluster) as config:
        del config["metadata_servers"][3:]
    # Five replicas could not survive this.
    cluster.kill("metadata-0", "metadata-3", "metadata-4")
    load.stop_and_check()


def test_grow_a_single_replica_and_restart_the_cluster(start_cluster):
    cluster = start_cluster(mounts=1, metadata_servers=1)
    (cluster.get_mount_path(0) / "frame").write_text("pixels")
    expect_refusal(cluster, "replica", "remove", "metadata-0", message="expected 1, 3 or 5")
    expect_refusal(cluster, "replica", "remove", "block-0", message="is a block server")
    assert "nothing was removed" in cluster.run_command("replica", "remove", "typo").stdout
    replicas = cluster.run_command("replica", "list").stdout
    assert "nothing is moved" in cluster.run_command(
        "replica", "replace", "metadata-0", "metadata-0").stdout
    assert cluster.run_command("replica", "list").stdout == replicas
    expect_refusal(cluster, "replica", "replace", "metadata-0", "metadata-9",
                   message="no metadata server named metadata-9")
    start_new_replicas(cluster, [1, 2])
    cluster.kill("metadata-2")
    expect_refusal(cluster, "replica", "add", "metadata-1", "metadata-2",
                   message="metadata-2 at")
    assert list_replicas(cluster) == {"metadata-0": "leader"}

    cluster.start_server("metadata-2")
    cluster.run_command("replica", "add", "metadata-1", "metadata-2")
    cluster.stop()
    cluster.start()
    cluster.kill("metadata-0")
    cluster.get_leader()
    assert (cluster.get_mount_path(0) / "frame").read_text() == "pixels"
