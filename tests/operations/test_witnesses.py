"""Elections after the LUNs that store the watermark were copied or destroyed."""

import json
import subprocess
import time

from administration import edit_config, pop_server


def list_witness_servers(cluster):
    report = json.loads(cluster.run_command("replica", "list", "--json").stdout)
    return {witness["name"] for witness in report["witnesses"]}


def test_all_replicas_accept_copies_of_the_witnesses(start_cluster):
    cluster = start_cluster(mounts=1, size="64M", arena_size="4M")
    (cluster.get_mount_path(0) / "frame").write_bytes(b"pixels")
    cluster.stop()
    for path in cluster.get_lun_paths():
        copy_path = path.with_name("copy")
        subprocess.run(["cp", "--sparse=always", path, copy_path], check=True)
        copy_path.replace(path)
    cluster.start()
    cluster.run_command("wait-healthy")
    # A majority suffices only if the copies have become the witnesses.
    cluster.kill(cluster.get_leader())
    (cluster.get_mount_path(0) / "shot").mkdir()
    assert (cluster.get_mount_path(0) / "frame").read_bytes() == b"pixels"


def test_attestation_replaces_destroyed_witnesses(start_cluster):
    cluster = start_cluster(mounts=0, block_servers=3, size="96M", arena_size="4M", paths=1)
    cluster.run_command("wait-healthy")
    assert list_witness_servers(cluster) == {"block-0", "block-1", "block-2"}
    names = cluster.get_names("metadata-")
    cluster.kill(*names, "block-1", "block-2")
    with edit_config(cluster) as config:
        for name in ("block-1", "block-2"):
            pop_server(config["block_servers"], name)
    for name in names:
        cluster.start_process(name)
    time.sleep(3)
    assert cluster.get_status()["leader"] is None
    cluster.run_command("replica", "attest-lost-witnesses")
    assert list_witness_servers(cluster) == {"block-0"}
