"""The procedures of docs/deployment.md and docs/security.md, without `cluster up`."""

import os
import re
import resource
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import (ARENAFS, TIMEOUT_SECONDS, expect_failure, list_mount_points, run_arenafs,
                     wait_until)


@pytest.fixture(params=["file", "block-device"])
def lun_path(request, scratch_directory):
    """An existing LUN of 64 MiB that holds only zeros."""
    path = scratch_directory / "array.img"
    with open(path, "wb") as file:
        file.truncate(64 << 20)
    if request.param == "file":
        yield path
        return
    if not os.access("/dev/loop-control", os.W_OK):
        pytest.skip("loop devices are not available to this user")
    device = subprocess.check_output(["losetup", "--find", "--show", path], text=True).strip()
    yield device
    subprocess.run(["losetup", "--detach", device], check=True)


def test_each_role_runs_from_its_own_directory(lun_path, start_cluster):
    # A stopped cluster supplies unused ports, and the teardown of children and mounts.
    cluster = start_cluster(mounts=0, metadata_servers=1, block_servers=1, size="1M")
    cluster.stop()
    config_text = f"""
        volume_id = "studio"
        arena_size = "4MiB"
        [[metadata_servers]]
        name = "store"
        address = "{cluster.get_address("metadata-0").replace("127.0.0.1", "localhost")}"
        directory = "state"
        [[block_servers]]
        name = "array"
        address = "{cluster.get_address("block-0")}"
        luns = [{{ id = 7, path = "{lun_path}", direct_io = true }}]
        """
    machines = {name: cluster.directory / name for name in ("admin", "store", "array", "node")}
    for directory in machines.values():
        directory.mkdir()
        (directory / "arenafs.toml").write_text(config_text)

    def start_role(command, name, *arguments):
        return cluster.start_child(ARENAFS, command, "--config", "arenafs.toml", "--name", name,
                                   *arguments, cwd=machines[name])

    run_arenafs("keygen", "--config", machines["admin"] / "arenafs.toml")
    run_arenafs("keygen", "--config", machines["admin"] / "arenafs.toml", "--mount", "node")
    shutil.copy(machines["admin"] / "node.key", machines["node"])
    for name in ("store", "array"):
        shutil.copy(machines["admin"] / "cluster.key", machines[name])
        run_arenafs("format", "--config", machines[name] / "arenafs.toml", "--name", name)
    mount_path = machines["node"] / "mnt"
    mount_path.mkdir()

    data = os.urandom(5_000_000)
    for is_first_start in (True, False):
        processes = [start_role("mount", "node", "mnt"), start_role("block-server", "array"),
                     start_role("metadata-server", "store")]
        wait_until(lambda: list_mount_points(mount_path) and os.statvfs(mount_path).f_blocks,
                   "the mount had a LUN")
        if is_first_start:
            (mount_path / "frame").write_bytes(data)
        assert (mount_path / "frame").read_bytes() == data
        for process in processes:
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 0
        assert list_mount_points(mount_path) == []


def test_new_keys_keep_the_data_and_lock_out_the_old_ones(cluster):
    (cluster.get_mount_path(0) / "file").write_text("kept")
    cluster.stop()
    (cluster.directory / "keys").rename(cluster.directory / "old-keys")
    cluster.run_command("keygen")
    cluster.run_command("keygen", "--mount", "mount-0", "--mount", "mount-1")
    cluster.start()
    assert (cluster.get_mount_path(1) / "file").read_text() == "kept"
    config_path = cluster.write_config_variant("old.toml", {'"keys"': '"old-keys"'})
    expect_failure("status", "--config", config_path, message="authentication failed")


def test_daemons_reserve_their_descriptor_tables(cluster):
    expected_count = min(16384, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    for name in ("metadata-0", "block-0", "mount-0"):
        status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
        assert int(re.search(r"FDSize:\s*(\d+)", status)[1]) >= expected_count, name
