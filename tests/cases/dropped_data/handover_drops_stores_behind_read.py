"""While one of two block servers is paused for 12 s, B's write revokes A's write lease, because A's
page writeback waits for a read. A loses its mapped store, and fsync gives EIO.
"""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

FILE_SIZE = 16 * MIB
STORE_OFFSET = 6 * MIB


def write_byte(path, offset):
    with open(path, "r+b", 0) as file:
        os.pwrite(file.fileno(), b"B", offset)


def find_server_name(cluster, path):
    """Returns the block server that holds STORE_OFFSET of `path`."""
    extents = cluster.run_json_command("info", path)["extents"]
    lun_id = [extent for extent in extents if extent["offset"] <= STORE_OFFSET][-1]["lun_id"]
    return next(server["name"] for server in cluster.load_config()["block_servers"]
                if any(lun["id"] == lun_id for lun in server["luns"]))


def run_case():
    """--control makes B's write after the pause."""
    with start_cluster(mounts=2, size="2G") as cluster:
        a, b = [path / "tiles" for path in cluster.get_mount_paths()]
        b.write_bytes(b"." * FILE_SIZE)
        server_name = find_server_name(cluster, b)
        descriptor = os.open(a, os.O_RDWR)
        mapping = mmap.mmap(descriptor, FILE_SIZE)
        assert mapping[:] == b"." * FILE_SIZE
        with ThreadPoolExecutor() as executor:
            with cluster.pause_processes(server_name):
                mapping[STORE_OFFSET] = ord("A")
                os.pwrite(descriptor, b"A", 1)
                sync = executor.submit(try_call, os.fsync, descriptor)
                time.sleep(0.5)
                if not IS_CONTROL:
                    executor.submit(write_byte, b, 0)
                time.sleep(11.5)
        if IS_CONTROL:
            write_byte(b, 0)
        mapping.close()
        try_call(os.close, descriptor)
        value = chr(b.read_bytes()[STORE_OFFSET])
        print(f"fsync: {sync.result()}; stored byte={value!r}; fences={cluster.get_fences()}")
        assert_correct(sync.result() == "ok")
        assert_correct(value == "A")


if __name__ == "__main__":
    run_and_exit(run_case)
