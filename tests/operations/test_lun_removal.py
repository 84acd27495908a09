"""`lun list` and `lun remove`: the retirement of an array."""

import os
import random
import signal
import subprocess
import time

import pytest

from administration import edit_config, expect_refusal, pop_server
from harness import ARENAFS, wait_until

MIB = 1 << 20


def list_luns(cluster):
    return {lun["id"]: lun for lun in cluster.run_json_command("lun", "list")}


def list_lun_ids(cluster, server_name):
    return [lun_id for lun_id, lun in list_luns(cluster).items() if lun["server"] == server_name]


def write_files(directory, file_count, max_size=3 * MIB):
    """Returns the contents by name."""
    directory.mkdir(exist_ok=True)
    contents = {f"file-{index}": os.urandom(random.randrange(1, max_size))
                for index in range(file_count)}
    for name, data in contents.items():
        (directory / name).write_bytes(data)
    return contents


def assert_contents(directory, contents):
    assert [name for name, data in contents.items()
            if (directory / name).read_bytes() != data] == []


def discard_server(cluster, name):
    """Stops the block server, and deletes its LUN files and its configuration."""
    cluster.kill(name)
    with edit_config(cluster) as config:
        for lun in pop_server(config["block_servers"], name)["luns"]:
            (cluster.directory / lun["path"]).unlink()


def test_removal_moves_snapshots_and_trash_under_load(start_cluster, start_load):
    cluster = start_cluster(size="4G", arena_size="8M", paths=1, mounts=3)
    shot, idle_shot = (cluster.get_mount_path(index) / "shot" for index in (0, 2))
    old_contents = write_files(shot, 20)
    cluster.run_command("snapshot", "create", "/shot", "old")
    contents = write_files(shot, 20)
    deleted_contents = write_files(shot / "deleted", 10)
    for name in deleted_contents:
        (shot / "deleted" / name).unlink()
    # This mount keeps the extent maps of the snapshot, and an open file.
    for name in old_contents:
        os.stat(idle_shot / ".snapshots/old" / name)
    load = start_load(cluster)
    lun_ids = list_lun_ids(cluster, "block-1")
    assert sum(list_luns(cluster)[lun_id]["used_bytes"] for lun_id in lun_ids) > MIB
    with open(idle_shot / "file-0", "rb") as open_file:
        assert "Removed LUN" in cluster.run_command("lun", "remove", *lun_ids).stdout
        assert list_lun_ids(cluster, "block-1") == []
        wait_until(lambda: "was removed from the volume" in cluster.read_log("block-1"),
                   "block-1 has closed its LUNs")
        discard_server(cluster, "block-1")
        assert open_file.read() == contents["file-0"]

    assert_contents(idle_shot, contents)
    assert_contents(idle_shot / ".snapshots/old", old_contents)
    cluster.run_command("trash", "restore", "/shot/deleted")
    assert_contents(idle_shot / "deleted", deleted_contents)
    load.stop_and_check()
    cluster.run_command("wait-healthy")
    cluster.run_command("scrub", "run", "--wait")
    # A fence and an election need no removed LUN.
    cluster.run_command("fence", "mount-2")
    cluster.kill(cluster.get_leader())
    assert_contents(shot, contents)


def test_interrupted_removal_resumes(start_cluster):
    cluster = start_cluster(size="1G", arena_size="4M")
    contents = write_files(cluster.get_mount_path(0), 60)
    lun_ids = list_lun_ids(cluster, "block-0")
    for round_index in range(4):
        removal = cluster.start_child(
            ARENAFS, "lun", "remove", *lun_ids, "--rate", "8M", "--config", cluster.config_path,
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(random.uniform(0.1, 1.5))
        if round_index % 2 == 1:
            name = random.choice([cluster.get_leader(), "block-0", "block-1"])
            cluster.kill(name)
            cluster.start_process(name)
        removal.kill()
        removal.wait()
    remaining_ids = [lun_id for lun_id in lun_ids if lun_id in list_luns(cluster)]
    assert remaining_ids == lun_ids, "the rate cap has not held"
    cluster.run_command("lun", "remove", *lun_ids)
    assert not set(lun_ids) & set(list_luns(cluster))
    for lun in cluster.load_config()["block_servers"][0]["luns"]:
        os.truncate(cluster.directory / lun["path"], 2 * MIB)
    assert_contents(cluster.get_mount_path(1), contents)
    cluster.run_command("fsck")


def test_removal_refuses_without_room_and_can_be_cancelled(start_cluster):
    cluster = start_cluster(size="128M", arena_size="4M", paths=1)
    lun_ids = list(list_luns(cluster))
    contents = {"large": os.urandom(40 * MIB)}
    (cluster.get_mount_path(0) / "large").write_bytes(contents["large"])
    expect_refusal(cluster, "lun", "remove", 99, message="the volume has no LUN 99")
    expect_refusal(cluster, "lun", "remove", *lun_ids, message="no LUN left")
    expect_refusal(cluster, "lun", "remove", *lun_ids[2:], message="have no room")
    assert {lun["state"] for lun in list_luns(cluster).values()} == {"active"}

    capacity = cluster.get_status()["capacity_bytes"]
    lun_id = max(list_luns(cluster).values(), key=lambda lun: lun["used_bytes"])["id"]
    removal = cluster.start_child(ARENAFS, "lun", "remove", lun_id, "--rate", "1", "--config",
                                  cluster.config_path)
    wait_until(lambda: list_luns(cluster)[lun_id]["state"] == "removing", "the removal began")
    assert cluster.get_status()["capacity_bytes"] < capacity
    removal.kill()
    cluster.run_command("lun", "remove", lun_id, "--cancel")
    assert cluster.get_status()["capacity_bytes"] == capacity
    assert_contents(cluster.get_mount_path(1), contents)


def test_removal_keeps_lun_with_damaged_data(start_cluster):
    cluster = start_cluster(size="128M", arena_size="4M", paths=1)
    cluster.disable_trash()
    contents = write_files(cluster.get_mount_path(0), 10, max_size=MIB)
    marker = os.urandom(4096)
    (cluster.get_mount_path(0) / "damaged").write_bytes(marker)
    for server in cluster.load_config()["block_servers"]:
        for lun in server["luns"]:
            with open(cluster.directory / lun["path"], "r+b") as lun_file:
                if (offset := lun_file.read().find(marker)) >= 0:
                    os.pwrite(lun_file.fileno(), bytes(16), offset)
                    lun_id = lun["id"]
    expect_refusal(cluster, "lun", "remove", lun_id, message="1 extents are damaged")
    assert "/damaged" in cluster.run_command("scrub", "findings", check=False).stdout
    (cluster.get_mount_path(0) / "damaged").unlink()
    wait_until(lambda: list_luns(cluster)[lun_id]["used_bytes"] == 0, "the file is reclaimed")
    cluster.run_command("lun", "remove", lun_id)
    assert_contents(cluster.get_mount_path(1), contents)


@pytest.mark.parametrize("server_name", ["block-0", "block-1"])
def test_id_of_removed_lun_is_reused(start_cluster, server_name):
    """The mounts have cached the removed LUN's server, and addresses beyond the new LUN's end."""
    cluster = start_cluster(size="512M", arena_size="4M", paths=1, mounts=3)
    cluster.disable_trash()
    shot, idle_shot = (cluster.get_mount_path(index) / "shot" for index in (0, 2))
    contents = write_files(shot, 100)
    cluster.run_command("snapshot", "create", "/shot", "old")
    for name in contents:
        with open(idle_shot / ".snapshots/old" / name, "rb", 0) as file:
            file.read(1)
    lun_id = list_lun_ids(cluster, "block-1")[0]
    cluster.run_command("lun", "remove", lun_id)
    with edit_config(cluster) as config:
        for server in config["block_servers"]:
            server["luns"] = [lun for lun in server["luns"] if lun["id"] != lun_id]
            if server["name"] == server_name:
                server["luns"].append({"id": lun_id, "path": "luns/new", "size": "10M"})
    cluster.kill("block-1", signal_number=signal.SIGTERM)
    cluster.run_command("format", "--lun", lun_id)
    cluster.start_process("block-1")
    wait_until(lambda: cluster.read_log("block-1").count(" started") == 2, "block-1 has started")
    cluster.run_command("lun", "add", lun_id)
    assert list_luns(cluster)[lun_id]["server"] == server_name

    assert_contents(idle_shot / ".snapshots/old", contents)
    new_contents = {}
    while list_luns(cluster)[lun_id]["used_bytes"] == 0:
        name = f"new-{len(new_contents)}"
        new_contents[name] = os.urandom(MIB)
        (shot / name).write_bytes(new_contents[name])
    assert_contents(idle_shot, contents | new_contents)
    cluster.run_command("fence", "mount-1")
    cluster.run_command("scrub", "run", "--wait")
    cluster.run_command("fsck")
    cluster.run_command("wait-healthy")
    assert [event["kind"] for event in cluster.get_events()] == ["fence"]
