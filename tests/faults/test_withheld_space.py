"""Mounts whose fences are held must not keep a deleted file's space from a writer."""

import pytest

from fault_cluster import MIB


@pytest.mark.parametrize("shortage", ["array", "quota", "array_and_new_leader"])
def test_dead_readers_release_a_deleted_file(start_cluster, shortage):
    cluster = start_cluster(mounts=4, size="128M")
    data = bytes(MIB if shortage == "quota" else 80 * MIB)
    if shortage == "quota":
        cluster.run_command("quota", "set", "/", "--bytes", "1MiB")
    (cluster.get_mount_path(0) / "old").write_bytes(data)
    for index in (1, 2, 3):
        (cluster.get_mount_path(index) / "old").stat()
    cluster.kill("mount-1", "mount-2", "mount-3")
    if shortage == "array_and_new_leader":
        cluster.kill(cluster.get_leader())
    (cluster.get_mount_path(0) / "old").unlink()
    (cluster.get_mount_path(0) / "new").write_bytes(data)
    assert (cluster.get_mount_path(0) / "new").read_bytes() == data
