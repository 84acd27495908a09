"""With the reads of Linux before 6.6, a read that reaches damaged data returns a short count
instead of EIO (P4).
"""

import errno
import os

from case_calls import try_call
from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster
from fault_cluster import KIB, MIB, FaultCluster


def write_damaged_frame(cluster: FaultCluster, size: int) -> bytes:
    """Writes the file on mount 1, and damages it 512 KiB before its end. Returns its data."""
    data, offset = os.urandom(size), size - 512 * KIB
    (cluster.get_mount_path(1) / "frame").write_bytes(data)
    extent = [extent for extent in cluster.run_json_command("info", "/frame")["extents"]
              if extent["offset"] <= offset][-1]
    with open(cluster.get_lun_paths()[extent["lun_id"]], "r+b", 0) as lun:
        os.pwrite(lun.fileno(), bytes(100), extent["lun_offset"] + offset - extent["offset"])
    return data


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        restart_mount_with_prefix(
            cluster, "env", *([] if IS_CONTROL else ["ARENAFS_BASELINE_KERNEL=1"])
        )
        data = write_damaged_frame(cluster, MIB)
        outcomes = {}
        with open(cluster.get_mount_path(0) / "frame", "rb", 0) as file:
            descriptor = file.fileno()
            outcomes["pread"] = try_call(os.pread, descriptor, MIB, 0)
            # The intact part stays readable, and the following calls begin in cached pages.
            assert os.pread(descriptor, 256 * KIB, 0) == data[:256 * KIB]
            assert os.readv(descriptor, [bytearray(64 * KIB)] * 2) == 128 * KIB
            buffers = [bytearray(256 * KIB)] * 2
            outcomes["read"] = try_call(os.read, descriptor, 512 * KIB)
            outcomes["readv"] = try_call(os.readv, descriptor, buffers)
            outcomes["preadv"] = try_call(os.preadv, descriptor, buffers, 128 * KIB)
        print(f"outcomes: {outcomes}")
        return set(outcomes.values()) != {os.strerror(errno.EIO)}


if __name__ == "__main__":
    run_and_exit(run_case)
