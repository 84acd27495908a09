"""Running mounts outlast changes to the array's addresses and backing storage."""

import errno
import os
import re
import signal
import subprocess

import pytest

from fault_cluster import MIB
from harness import wait_until


def test_mount_follows_the_new_address_of_an_unlisted_block_server(start_cluster):
    cluster = start_cluster(mounts=2, paths=1)
    data = os.urandom(40 * MIB)
    (cluster.get_mount_path(1) / "frame").write_bytes(data)
    # The mount's configuration predates block-1, so it uses the registered address.
    section = re.search(r'\[\[block_servers]]\s+name = "block-1".*?(?=\n\[\w|\Z)',
                        cluster.config_path.read_text(), re.DOTALL)[0]
    cluster.restart_mounts([0], cluster.write_config_variant("unlisted.toml", {section: ""}))
    assert (cluster.get_mount_path(0) / "frame").read_bytes() == data

    address = cluster.get_address("block-1")
    cluster.kill("block-1", signal_number=signal.SIGTERM)
    cluster.start_process("block-1", cluster.write_config_variant(
        "moved.toml", {address: address.replace("127.0.0.1", "127.0.0.2")}))
    assert (cluster.get_mount_path(0) / "frame").read_bytes() == data


@pytest.fixture
def host_directory(scratch_directory):
    """A tmpfs of 64 MiB."""
    if os.geteuid() != 0:
        pytest.skip("mounts a tmpfs")
    path = scratch_directory / "host"
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64M", "tmpfs", path], check=True)
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


def test_full_host_of_sparse_luns_delays_writes_and_loses_none(host_directory, start_cluster):
    cluster = start_cluster(mounts=2, paths=1)
    cluster.set_timers(operation_timeout="8s")
    cluster.stop()
    for path in cluster.get_lun_paths():
        subprocess.run(["cp", "--sparse=always", path, host_directory], check=True)
        path.unlink()
        path.symlink_to(host_directory / path.name)
    cluster.start()
    data = os.urandom(20 * MIB)
    (cluster.get_mount_path(0) / "old").write_bytes(data)
    filler_path = host_directory / "filler"
    filler_path.write_bytes(bytes((os.statvfs(host_directory).f_bavail - 300) * 4096))

    with pytest.raises(OSError) as failure:
        (cluster.get_mount_path(0) / "new").write_bytes(data)
    assert failure.value.errno == errno.ENOSPC
    wait_until(lambda: [event["path"] for event in cluster.get_events()] == ["/new"],
               "the failed close was listed")
    assert (cluster.get_mount_path(1) / "old").read_bytes() == data
    filler_path.unlink()
    wait_until(lambda: (cluster.get_mount_path(1) / "new").read_bytes() == data,
               "the accepted data was committed")
