"""After a lost write, a file that ends with its own CRC-64/XZ reads as a deleted file's bytes,
without an error (P4).
"""

import os
import time

from case_calls import read_file, write_file
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster


PAYLOAD_SIZE = 5000


def compute_crc64(data):
    crc = 2**64 - 1
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0xC96C5795D7870F42 if crc & 1 else 0)
    return crc ^ 2**64 - 1


def make_record(label):
    """Returns random data in a format that appends a checksum, or 8 more random bytes with
    --control.
    """
    payload = label + os.urandom(PAYLOAD_SIZE - len(label))
    return payload + (os.urandom(8) if IS_CONTROL else compute_crc64(payload).to_bytes(8, "little"))


def locate_file(cluster, name):
    extent = cluster.run_json_command("info", cluster.get_mount_path(0) / name)["extents"][0]
    return extent["lun_id"], extent["lun_offset"]


def run_case():
    with start_cluster(mounts=2, size="64M", block_servers=1) as cluster:
        old_blocks = {}
        for index in range(16):
            write_file(cluster.get_mount_path(0) / "old", make_record(b"deleted file "))
            lun_id, offset = locate_file(cluster, "old")
            with open(cluster.get_lun_paths()[lun_id], "rb") as lun:
                old_blocks[lun_id, offset] = os.pread(lun.fileno(), 8 * KIB, offset)
            os.unlink(cluster.get_mount_path(0) / "old")
        time.sleep(1)

        # A remount releases the grants, so that the space is used again.
        data = make_record(b"new file     ")
        for index in range(16):
            cluster.stop()
            cluster.start()
            name = f"new-{index}"
            write_file(cluster.get_mount_path(0) / name, data)
            lun_id, offset = locate_file(cluster, name)
            if (lun_id, offset) in old_blocks:
                break
        # The array loses the write, so the blocks keep their previous contents.
        with open(cluster.get_lun_paths()[lun_id], "r+b") as lun:
            os.pwrite(lun.fileno(), old_blocks[lun_id, offset], offset)
            os.fsync(lun.fileno())

        print(
            "`scrub run --wait` exited with"
            f" {cluster.run_command('scrub', 'run', '--wait', check=False).returncode}"
        )
        try:
            actual = read_file(cluster.get_mount_path(1) / name)
        except OSError as error:
            print(f"read failed: {error.strerror}")
            return
        print(
            f"read returned {len(actual)} bytes that start with {actual[:13]}; expected {data[:13]}"
        )
        assert_correct(actual == data)


if __name__ == "__main__":
    run_and_exit(run_case)
