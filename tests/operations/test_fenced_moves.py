"""`lun move` for LUNs that have a fence method, and the addition of standbys."""

import os
import signal

import pytest
from administration import edit_config, expect_refusal
from harness import ARENAFS, wait_until

MIB = 1 << 20


def assign_luns_to_block_1(cluster):
    """Leaves block-0 in the file only for its first LUN, and returns the ids of its other LUNs."""
    with edit_config(cluster) as config:
        old_server, new_server = config["block_servers"]
        moved_luns = old_server["luns"][1:]
        del old_server["luns"][1:]
        new_server["luns"] += moved_luns
        new_server["standby_luns"] = [{"id": old_server["luns"][0]["id"]}]
    return [lun["id"] for lun in moved_luns]


def get_luns(cluster, lun_ids):
    return [lun for lun in cluster.get_status()["luns"] if lun["id"] in lun_ids]


@pytest.mark.parametrize("is_paused", [False, True], ids=["running", "paused"])
def test_move_needs_no_attestation(start_cluster, start_load, is_paused):
    cluster = start_cluster()
    load = start_load(cluster)
    lun_ids = assign_luns_to_block_1(cluster)
    if is_paused:
        cluster.pause("block-0")
    cluster.run_command("lun", "move", *lun_ids)
    for lun in get_luns(cluster, lun_ids):
        assert (lun["server"], lun["unfenced_servers"]) == ("block-1", [])
    assert cluster.is_running("block-0") != is_paused
    cluster.start()
    load.stop_and_check()


@pytest.mark.skipif(os.geteuid() != 0, reason="creates a PID namespace")
def test_attestation_confirms_fences_but_returns_no_space(start_cluster):
    cluster = start_cluster(size="256M")
    cluster.kill("block-0", signal_number=signal.SIGTERM)
    # The fence method `process` cannot end a process of another PID namespace.
    wrapper = cluster.start_child(
        "unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c",
        'umount --all --lazy --no-canonicalize --types fuse.arenafs,fuseblk.arenafs; exec "$@"',
        "sh", ARENAFS, "block-server", "--config", cluster.config_path, "--name", "block-0")
    own_ids = [lun["id"] for lun in cluster.load_config()["block_servers"][0]["luns"]]
    cluster.run_command("wait-healthy")
    cluster.run_command("lun", "move", *own_ids)
    for index in range(8):
        (cluster.get_mount_path(0) / f"frame-{index}").write_bytes(bytes(8 * MIB))
    with open(f"/proc/{wrapper.pid}/task/{wrapper.pid}/children") as children:
        server_pid = int(children.read())
    os.kill(server_pid, signal.SIGSTOP)
    lun_ids = assign_luns_to_block_1(cluster)
    expect_refusal(cluster, "lun", "move", *lun_ids, "--timeout", "10s",
                   message="--attest-off block-0")
    assert "Not fenced yet:   block-0" in cluster.run_command("status").stdout

    with edit_config(cluster) as config:
        config["block_servers"][1]["luns"] += config["block_servers"][0]["luns"]
        del config["block_servers"][1]["standby_luns"], config["block_servers"][0]
    cluster.run_command("lun", "move", *own_ids, "--attest-off", "block-0")
    cluster.run_command("fence", "mount-0")
    assert cluster.get_status()["withheld_bytes"] > 0

    os.kill(server_pid, signal.SIGKILL)
    wait_until(lambda: cluster.get_status()["withheld_bytes"] == 0, "the fence has succeeded")


def test_standbys_are_added_by_a_rolling_restart(start_cluster, start_load):
    cluster = start_cluster(paths=1)
    load = start_load(cluster)
    assert "No standby:       LUN 0, 1, 2" in cluster.run_command("status").stdout
    with edit_config(cluster) as config:
        servers = config["block_servers"]
        for server, other in zip(servers, reversed(servers)):
            other["standby_luns"] = [{"id": lun["id"]} for lun in server["luns"]]
            for lun in server["luns"]:
                lun["fence"] = "process"
    # block-0 finds its standby LUNs locked until block-1 has restarted too.
    for name in ["block-0", "block-1"]:
        cluster.kill(name, signal_number=signal.SIGTERM)
        cluster.start_process(name)
        if name == "block-0":
            wait_until(lambda: "locked by another process" in cluster.read_log("block-0"),
                       "block-0 has tried a standby LUN")
    cluster.run_command("wait-healthy")
    assert cluster.get_status()["lun_ids_without_standby"] == []
    cluster.kill("block-0")
    wait_until(lambda: {lun["server"] for lun in cluster.get_status()["luns"]} == {"block-1"},
               "block-1 owns every LUN")
    load.stop_and_check()
