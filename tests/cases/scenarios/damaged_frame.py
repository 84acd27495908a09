"""A file whose last quarter starts with a damaged block."""

import os

from fault_cluster import KIB, MIB, FaultCluster

FILE_SIZE = 2 * MIB
DAMAGE_OFFSET = FILE_SIZE - 512 * KIB


def write_damaged_frame(cluster: FaultCluster) -> bytes:
    """Writes the file on mount 1, and damages it at DAMAGE_OFFSET. Returns its data."""
    data = os.urandom(FILE_SIZE)
    (cluster.get_mount_path(1) / "frame").write_bytes(data)
    extent = [extent for extent in cluster.run_json_command("info", "/frame")["extents"]
              if extent["offset"] <= DAMAGE_OFFSET][-1]
    with open(cluster.get_lun_paths()[extent["lun_id"]], "r+b", 0) as lun:
        os.pwrite(lun.fileno(), bytes(100), extent["lun_offset"] + DAMAGE_OFFSET - extent["offset"])
    return data
