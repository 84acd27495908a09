"""LUNs with lost labels, outdated copies of LUNs, and space that an old server can still write."""

import errno
import os
import shutil
import signal

import pytest
from administration import choose_address, edit_config, expect_refusal
from harness import TIMEOUT_SECONDS, wait_until

MIB = 1 << 20


def erase_ranges(path, *ranges):
    with open(path, "r+b") as lun:
        for offset, length in ranges:
            os.pwrite(lun.fileno(), bytes(length), offset)


def write_frames(cluster):
    """Writes to every LUN, and returns the contents by name."""
    contents = {f"frame-{index}": os.urandom(2 * MIB) for index in range(16)}
    for name, data in contents.items():
        (cluster.get_mount_path(0) / name).write_bytes(data)
    return contents


def replace_block_server(cluster, directory_name):
    """Starts block-1 on the LUN files in `directory_name`, and returns their ids."""
    with edit_config(cluster) as config:
        server = config["block_servers"][0]
        if server["name"] == "block-0":
            server.update(name="block-1", address=choose_address(cluster, 2))
        for lun in server["luns"]:
            lun["path"] = f"{directory_name}/{os.path.basename(lun['path'])}"
    cluster.start_process("block-1")
    return [lun["id"] for lun in server["luns"]]


def test_repair_restores_lost_records(start_cluster):
    cluster = start_cluster(size="64M", block_servers=1)
    contents = write_frames(cluster)
    expect_refusal(cluster, "lun", "repair", 0, message="locked by another process")
    cluster.kill("block-0")
    paths = cluster.get_lun_paths()
    erase_ranges(paths[0], (0, 4096), (MIB, 4096))
    erase_ranges(paths[1], (0, 2 * MIB))
    assert cluster.start_process("block-0").wait(TIMEOUT_SECONDS) == 1
    assert "arenafs lun repair" in cluster.read_log("block-0")

    original = paths[2].read_bytes()
    shutil.copyfile(paths[3], paths[2])
    expect_refusal(cluster, "lun", "repair", 2, "--force", message="holds another LUN")
    paths[2].write_bytes(original)
    cluster.run_command("lun", "repair", 0)
    expect_refusal(cluster, "lun", "repair", 1, message="pass --force")
    cluster.run_command("lun", "repair", 1, "--force")
    cluster.start_process("block-0")
    cluster.run_command("wait-healthy")
    for name, data in contents.items():
        assert (cluster.get_mount_path(1) / name).read_bytes() == data


@pytest.mark.parametrize("accepts_loss", [False, True])
def test_move_of_a_dead_server_refuses_an_outdated_copy(start_cluster, accepts_loss):
    cluster = start_cluster(size="64M", block_servers=1)
    shutil.copytree(cluster.directory / "luns", cluster.directory / "copies")
    contents = write_frames(cluster)
    cluster.kill("block-0")
    arguments = ("lun", "move", *replace_block_server(cluster, "copies"), "--attest-off", "block-0")
    expect_refusal(cluster, *arguments, message="outdated copy")
    assert {lun["server"] for lun in cluster.get_status()["luns"]} == {"block-0"}

    if accepts_loss:
        cluster.run_command(*arguments, "--accept-data-loss")
        with pytest.raises(OSError) as failure:
            (cluster.get_mount_path(1) / "frame-0").read_bytes()
        assert failure.value.errno == errno.EIO
        return
    cluster.kill("block-1", signal_number=signal.SIGTERM)
    replace_block_server(cluster, "luns")
    cluster.run_command(*arguments)
    for name, data in contents.items():
        assert (cluster.get_mount_path(1) / name).read_bytes() == data


@pytest.mark.parametrize("accepts_loss", [False, True])
def test_restart_on_an_outdated_copy_keeps_the_lun_closed(start_cluster, accepts_loss):
    cluster = start_cluster(size="64M", block_servers=1)
    lun_path = cluster.get_lun_paths()[0]
    copy_path, original_path = lun_path.with_suffix(".copy"), lun_path.with_suffix(".original")
    shutil.copyfile(lun_path, copy_path)
    contents = write_frames(cluster)
    cluster.kill("block-0")
    lun_path.rename(original_path)
    copy_path.rename(lun_path)

    def is_copy_refused():
        server = cluster.get_status()["block_servers"][0]
        return server.get("open_lun_ids") == [1, 2, 3] and "outdated copy" in server["lun_problems"]

    # The watermark that the copy stores during the first run must not make it look current.
    for _ in range(2):
        if cluster.is_running("block-0"):
            cluster.kill("block-0", signal_number=signal.SIGTERM)
        cluster.start_process("block-0")
        wait_until(is_copy_refused, "block-0 refused the copy", timeout=30)

    if accepts_loss:
        cluster.run_command("lun", "move", 0, "--accept-data-loss")
        contents = write_frames(cluster)
    cluster.kill("block-0")
    if not accepts_loss:
        original_path.rename(lun_path)
    cluster.start_process("block-0")
    cluster.run_command("wait-healthy")
    for name, data in contents.items():
        assert (cluster.get_mount_path(1) / name).read_bytes() == data


def test_space_of_a_paused_server_is_not_reused(start_cluster):
    cluster = start_cluster(size="64M", block_servers=1)
    (cluster.get_mount_path(0) / "frame").write_bytes(b"data")
    cluster.pause("block-0")
    # The paused server keeps the locks of the originals.
    shutil.copytree(cluster.directory / "luns", cluster.directory / "copies")
    arguments = ("lun", "move", *replace_block_server(cluster, "copies"), "--attest-off", "block-0")
    cluster.run_command(*arguments)
    expect_refusal(cluster, *arguments, "--reuse-space", message="has no fence method")
    cluster.kill("block-0")


def test_space_of_a_dead_server_returns_on_request(start_cluster):
    cluster = start_cluster(size="256M", block_servers=1)
    (cluster.get_mount_path(0) / "frame").write_bytes(b"data")
    free_bytes = cluster.get_status()["free_bytes"]
    cluster.kill("block-0")
    lun_ids = replace_block_server(cluster, "luns")
    result = cluster.run_command("lun", "move", *lun_ids, "--attest-off", "block-0")
    assert "--reuse-space" in result.stdout
    cluster.run_command("fence", "mount-0")
    assert cluster.get_status()["free_bytes"] < free_bytes
    cluster.run_command("fsck")
    with edit_config(cluster) as config:
        for lun in config["block_servers"][0]["luns"]:
            lun["fence"] = "process"
    cluster.kill("block-1", signal_number=signal.SIGTERM)
    cluster.start_process("block-1")
    cluster.run_command("wait-healthy")
    assert cluster.get_status()["free_bytes"] < free_bytes
    cluster.run_command("lun", "move", *lun_ids, "--reuse-space")
    assert cluster.get_status()["free_bytes"] == free_bytes
