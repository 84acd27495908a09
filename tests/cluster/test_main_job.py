"""The render farm's traffic and real programs, on whole clusters."""

import os
import stat
import subprocess
from hashlib import sha256
from pathlib import Path

import pytest

from harness import SMALL_FARM, TIMEOUT_SECONDS, wait_until

MEBIBYTE = 1 << 20


def count_lines(path):
    return path.read_bytes().count(b"\n") if path.exists() else 0


def describe_tree(root):
    """Returns the type, mode, owner, mtime and contents of every entry below `root`."""
    entries = {}
    for path in root.rglob("*"):
        status = path.lstat()
        if stat.S_ISLNK(status.st_mode):
            contents = os.readlink(path)
        else:
            contents = sha256(path.read_bytes()).hexdigest() if path.is_file() else None
        # Only root can preserve the owner.
        owner = (status.st_uid, status.st_gid) if os.geteuid() == 0 else None
        entries[path.relative_to(root)] = (status.st_mode, owner, status.st_mtime_ns, contents)
    return entries


def test_file_is_visible_on_another_mount_and_after_restart(cluster):
    data = os.urandom(3 * MEBIBYTE + 17)
    (cluster.get_mount_path(0) / "frame").write_bytes(data)
    assert (cluster.get_mount_path(1) / "frame").read_bytes() == data
    cluster.stop()
    cluster.start()
    for mount_path in cluster.get_mount_paths():
        assert (mount_path / "frame").read_bytes() == data


@pytest.mark.parametrize("duration", [10, pytest.param(60, marks=pytest.mark.long)])
def test_farm_fills_and_frees_the_disk_several_times(start_cluster, duration):
    cluster = start_cluster(mounts=8, size="256M")
    capacity = cluster.get_status()["capacity_bytes"]
    written_byte_count = 0
    # A slow machine needs several runs.
    while written_byte_count < 4 * capacity:
        report = cluster.run_bench("farm", *SMALL_FARM, "--duration", duration)
        assert report["phases"]["frames"]["operation_count"] > 0
        written_byte_count += report["phases"]["frames"]["written_byte_count"]
    status = cluster.get_status()
    assert status["fence_count"] == 0
    assert [member["state"] for member in status["members"]
            if member["name"].startswith("mount-")] == ["live"] * 8


def test_acknowledged_files_survive_sigkill_of_every_process(start_cluster, scratch_directory):
    cluster = start_cluster(mounts=4)
    for round_index in range(3):
        manifest = scratch_directory / f"manifest-{round_index}"
        bench = cluster.start_bench("farm", *SMALL_FARM, "--duration", 600, "--retain", 8,
                                    "--manifest", manifest)
        wait_until(lambda: count_lines(manifest) >= 300, "the manifest had 300 lines")
        cluster.kill(*cluster.get_names())
        assert bench.stop(check=False)["wrong_byte_count"] == 0
        cluster.start()
        for previous_manifest in scratch_directory.glob("manifest-*"):
            report = cluster.run_bench("verify", "--manifest", previous_manifest)
            assert report["phases"]["files"]["operation_count"] > 0


@pytest.mark.parametrize("script", [
    'cp -a "$1" "$2"',
    'rsync -a "$1/" "$2"',
    'mkdir "$2" && tar -C "$1" --format=posix -c . | tar -C "$2" -xp',
], ids=["cp", "rsync", "tar"])
@pytest.mark.parametrize("headers", [
    Path("/usr/include/linux"), pytest.param(Path("/usr/include"), marks=pytest.mark.long),
], ids=["kernel-headers", "all-headers"])
def test_copied_tree_is_equal_on_another_mount(start_cluster, scratch_directory, script, headers):
    # A package installation can change the system's tree during the test.
    source_tree = scratch_directory / "source"
    subprocess.run(["cp", "-a", headers, source_tree], check=True)
    cluster = start_cluster(size="8G")
    subprocess.run(["bash", "-o", "pipefail", "-c", script, "copy", source_tree,
                    cluster.get_mount_path(0) / "tree"], check=True, timeout=8 * TIMEOUT_SECONDS)
    expected_entries = describe_tree(source_tree)
    assert len(expected_entries) > 500
    assert describe_tree(cluster.get_mount_path(1) / "tree") == expected_entries
