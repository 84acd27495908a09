"""What `backup restore` concludes from the server that answers at a replica's address."""

import socketserver
import struct
import threading

import pytest

from harness import run_arenafs


def compute_crc64(data):
    checksum = all_ones = (1 << 64) - 1
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (checksum & 1) * 0xC96C5795D7870F42
    return checksum ^ all_ones


def make_empty_frame(version):
    header = struct.pack("<H30x", version)
    return header + struct.pack("<Q", compute_crc64(header))


@pytest.mark.parametrize("answer, is_refused", [
    (make_empty_frame(version=1), True), (b"HTTP/1.1 400 Bad Request".ljust(40), False)],
    ids=["earlier_release", "other_protocol"])
def test_replica_of_another_version_counts_as_running(cluster, answer, is_refused):
    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.sendall(answer)
            while self.request.recv(4096):
                pass

    backup_path = cluster.create_backup()
    cluster.destroy_store()
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            config_path = cluster.write_config_variant("other.toml", {
                f'"{cluster.get_address("metadata-1")}"':
                f'"127.0.0.1:{server.server_address[1]}"'})
            result = run_arenafs("backup", "restore", backup_path, "--name", "metadata-0",
                                 "--config", config_path, check=False)
        finally:
            server.shutdown()
    assert (result.returncode != 0) == is_refused, result.stderr
    assert ("metadata-1 is running" in result.stderr) == is_refused
