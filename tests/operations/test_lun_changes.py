"""Additions of LUNs and block servers, and moves of LUNs to another host, under load."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from administration import choose_address, edit_config, expect_refusal, pop_server
from harness import wait_until

MIB = 1 << 20


@pytest.fixture
def cluster(start_cluster):
    """Has no fence method. test_fenced_moves.py covers the moves with one."""
    return start_cluster(paths=1)


@pytest.fixture
def attach_loop_device():
    """Returns a function that gives a LUN file a second path, whose lock is independent.

    That is how another host sees a shared array.
    """
    if os.geteuid() != 0 or not os.path.exists("/dev/loop-control"):
        pytest.skip("attaches loop devices")
    devices = []

    def attach(path):
        devices.append(subprocess.check_output(["losetup", "--find", "--show", path],
                                               text=True).strip())
        return devices[-1]

    yield attach
    for device in devices:
        subprocess.run(["losetup", "--detach", device], check=True)


def list_witnesses(cluster):
    report = json.loads(cluster.run_command("replica", "list", "--json").stdout)
    return sorted({witness["name"] for witness in report["witnesses"]})


def get_lun_servers(cluster):
    return {lun["id"]: lun["server"] for lun in cluster.get_status()["luns"]}


def start_block_server(cluster, name, config_path=None):
    log_path = cluster.directory / "log" / f"{name}.log"
    start_count = cluster.read_log(name).count(" started") if log_path.exists() else 0
    process = cluster.start_process(name, config_path)
    wait_until(lambda: cluster.read_log(name).count(" started") > start_count, f"{name} started")
    return process


def write_until_lun_holds_data(cluster, lun_path):
    """Writes files on mount 0 until the LUN file has grown by 1 MiB, and reads them on mount 1."""
    expected_block_count = lun_path.stat().st_blocks + MIB // 512
    data = os.urandom(8 * MIB)
    while lun_path.stat().st_blocks < expected_block_count:
        name = os.urandom(8).hex()
        (cluster.get_mount_path(0) / name).write_bytes(data)
        assert (cluster.get_mount_path(1) / name).read_bytes() == data


def reassign_luns(cluster, attach_loop_device, target_name):
    """Gives the LUNs of block-1 to `target_name` in the configuration, and returns their ids."""
    with edit_config(cluster) as config:
        servers = config["block_servers"]
        luns = [{"id": lun["id"], "path": attach_loop_device(cluster.directory / lun["path"])}
                for lun in pop_server(servers, "block-1")["luns"]]
        if target_name == "block-0":
            servers[0]["luns"] += luns
        else:
            servers.append({"name": target_name, "address": choose_address(cluster, 2),
                            "luns": luns})
    return [lun["id"] for lun in luns]


def restart_replicas_without_one(cluster):
    """The election then needs a read of the watermark, which must not lag."""
    cluster.kill("metadata-2")
    cluster.get_leader()
    time.sleep(3)
    cluster.kill("metadata-0", "metadata-1")
    cluster.start_process("metadata-0")
    cluster.start_process("metadata-1")
    cluster.get_leader()


def test_add_lun_and_block_server(start_cluster, start_load):
    cluster = start_cluster(size="512M", arena_size="4M", paths=1)
    load = start_load(cluster)
    capacity = cluster.get_status()["capacity_bytes"]
    pids = {name: cluster.get_pid(name) for name in cluster.get_names()}

    expect_refusal(cluster, "lun", "add", 20, message="has no LUN 20")
    old_config_path = cluster.write_config_variant("old.toml", {})
    with edit_config(cluster) as config:
        config["block_servers"][0]["luns"].append({"id": 20, "path": "luns/20", "size": "258M"})
    expect_refusal(cluster, "lun", "add", 20, message="cannot open LUN 20")
    cluster.run_command("format", "--lun", 20)
    # The block server's own file decides.
    new_config_path = cluster.write_config_variant("new.toml", {})
    cluster.config_path.write_text(old_config_path.read_text())
    cluster.config_path, own_config_path = new_config_path, cluster.config_path
    expect_refusal(cluster, "lun", "add", 20, message="does not assign LUN 20 to it")
    cluster.config_path = new_config_path.replace(own_config_path)
    for _ in range(2):
        cluster.run_command("lun", "add", 20)
    assert cluster.get_status()["capacity_bytes"] == capacity + 256 * MIB
    write_until_lun_holds_data(cluster, cluster.directory / "luns/20")

    with edit_config(cluster) as config:
        config["block_servers"].append({"name": "block-2", "address": choose_address(cluster, 2),
                                        "luns": [{"id": 21, "path": "luns/21", "size": "258M"}]})
    cluster.run_command("format", "--name", "block-2")
    expect_refusal(cluster, "lun", "add", 21, message="block-2 at")
    start_block_server(cluster, "block-2")
    cluster.run_command("lun", "add", 21)
    assert cluster.get_status()["capacity_bytes"] == capacity + 512 * MIB
    assert list_witnesses(cluster) == ["block-0", "block-1", "block-2"]
    write_until_lun_holds_data(cluster, cluster.directory / "luns/21")

    cluster.run_command("scrub", "run", "--wait")
    load.stop_and_check()
    assert all(cluster.get_pid(name) == pid and cluster.is_running(name)
               for name, pid in pids.items())


def test_format_refuses_a_device_that_the_kernel_has_claimed(attach_loop_device, cluster):
    """A mounted file system, a RAID set and a multipath map claim a device as O_EXCL does."""
    disk_path = cluster.directory / "disk"
    disk_path.write_bytes(b"data")
    os.truncate(disk_path, 258 * MIB)
    device = attach_loop_device(disk_path)
    with edit_config(cluster) as config:
        config["block_servers"][0]["luns"].append({"id": 20, "path": device})
    with open(os.open(device, os.O_RDONLY | os.O_EXCL), "rb") as claimed_device:
        expect_refusal(cluster, "format", "--force", "--lun", 20, message="is in use")
        assert claimed_device.read(4) == b"data"
    cluster.run_command("format", "--force", "--lun", 20)


def test_new_host_does_not_serve_its_stale_page_cache(attach_loop_device, start_cluster):
    cluster = start_cluster(size="64M", paths=1)
    lun_ids = reassign_luns(cluster, attach_loop_device, "block-2")
    start_block_server(cluster, "block-2")
    for lun in cluster.load_config()["block_servers"][-1]["luns"]:
        Path(lun["path"]).read_bytes()
    files = {}
    used_lun_ids = set()
    while used_lun_ids.isdisjoint(lun_ids):
        name = str(len(files))
        files[name] = os.urandom(MIB)
        (cluster.get_mount_path(0) / name).write_bytes(files[name])
        used_lun_ids = {extent["lun_id"]
                        for extent in cluster.run_json_command("info", f"/{name}")["extents"]}
    cluster.kill("block-1", signal_number=signal.SIGTERM)
    cluster.run_command("lun", "move", *lun_ids)
    for name, data in files.items():
        assert (cluster.get_mount_path(1) / name).read_bytes() == data


def test_move_luns_of_a_dead_block_server_that_then_restarts(attach_loop_device, cluster,
                                                             start_load):
    load = start_load(cluster)
    old_config_path = cluster.write_config_variant("old.toml", {})
    lun_ids = reassign_luns(cluster, attach_loop_device, "block-0")
    expect_refusal(cluster, "lun", "add", *lun_ids, message="see `arenafs lun move`")
    arguments = ("lun", "move", *lun_ids, "--attest-off", "block-1")
    expect_refusal(cluster, *arguments, message="block-1 is not off")
    cluster.kill("block-1")
    expect_refusal(cluster, "lun", "move", *lun_ids, message="pass --attest-off block-1")
    assert get_lun_servers(cluster)[lun_ids[0]] == "block-1"
    for _ in range(2):
        cluster.run_command(*arguments)
    assert set(get_lun_servers(cluster).values()) == {"block-0"}
    assert list_witnesses(cluster) == ["block-0"]
    load.wait_for_progress()

    start_block_server(cluster, "block-1", old_config_path)
    wait_until(lambda: cluster.read_log("block-1").count("is assigned to block server block-0")
               == len(lun_ids), "the store refused each LUN")
    load.stop_and_check()
    assert cluster.read_log("block-1").count(" is open") == len(lun_ids)
    cluster.kill("block-1")
    restart_replicas_without_one(cluster)


def test_move_luns_of_a_paused_block_server_that_then_resumes(attach_loop_device, cluster,
                                                              start_load):
    load = start_load(cluster)
    old_config_path = cluster.write_config_variant("old.toml", {})
    lun_ids = reassign_luns(cluster, attach_loop_device, "block-2")
    start_block_server(cluster, "block-2")
    cluster.pause("block-1")
    cluster.run_command("lun", "move", *lun_ids, "--attest-off", "block-1")
    assert list_witnesses(cluster) == ["block-0", "block-2"]
    load.wait_for_progress()

    # The requests that the mounts sent during the pause are still in its sockets.
    cluster.resume("block-1")
    wait_until(lambda: cluster.read_log("block-1").count("is assigned to block server block-2")
               == len(lun_ids), "the store refused each LUN")
    new_config_path, cluster.config_path = cluster.config_path, old_config_path
    old_server = cluster.get_status()["block_servers"][1]
    cluster.config_path = new_config_path
    assert old_server["open_lun_ids"] == []
    assert old_server["counters"]["block.own_pause_detected"] >= len(lun_ids)
    load.stop_and_check()


@pytest.mark.parametrize("is_clean_stop", [True, False])
def test_block_server_changes_its_host(attach_loop_device, cluster, start_load, is_clean_stop):
    load = start_load(cluster)
    cluster.kill("block-1", signal_number=signal.SIGTERM if is_clean_stop else signal.SIGKILL)
    lun_ids = reassign_luns(cluster, attach_loop_device, "block-1")
    start_block_server(cluster, "block-1")
    if is_clean_stop:
        cluster.run_command("lun", "move", *lun_ids)
    else:
        wait_until(lambda: "see `arenafs lun move`" in cluster.read_log("block-1"),
                   "the store refused the new host")
        cluster.run_command("lun", "move", *lun_ids, "--attest-off", "block-1")
    load.stop_and_check()
    restart_replicas_without_one(cluster)


def test_move_refuses_other_storage_and_replaces_the_only_block_server(start_cluster):
    cluster = start_cluster(block_servers=1)
    data = os.urandom(20 * MIB)
    (cluster.get_mount_path(0) / "frame").write_bytes(data)
    cluster.kill("block-0")
    with edit_config(cluster) as config:
        server = config["block_servers"][0]
        server.update(name="block-1", address=choose_address(cluster, 2))
        lun = server["luns"][0]
        real_path, lun["path"] = lun["path"], "luns/other"
    cluster.run_command("format", "--lun", lun["id"])
    start_block_server(cluster, "block-1")
    arguments = ("lun", "move", *(lun["id"] for lun in server["luns"]), "--attest-off", "block-0")
    expect_refusal(cluster, *arguments, message="has attached other storage as LUN 0")

    cluster.kill("block-1")
    with edit_config(cluster) as config:
        config["block_servers"][0]["luns"][0]["path"] = real_path
    start_block_server(cluster, "block-1")
    cluster.run_command(*arguments)
    assert list_witnesses(cluster) == ["block-1"]
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == data
    restart_replicas_without_one(cluster)
