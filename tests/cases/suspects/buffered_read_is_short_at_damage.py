"""With the reads of Linux before 6.6, a read that reaches damaged data returns a short count
instead of EIO (P4).
"""

import os

from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster
from fault_cluster import KIB, MIB


def run_case():
    with start_cluster(mounts=2, size="64M") as cluster:
        restart_mount_with_prefix(
            cluster, "env", *([] if IS_CONTROL else ["ARENAFS_BASELINE_KERNEL=1"])
        )
        a, b = cluster.get_mount_paths()
        data = os.urandom(MIB)
        (b / "frame").write_bytes(data)
        extent = cluster.run_json_command("info", "/frame")["extents"][0]
        with open(cluster.get_lun_paths()[extent["lun_id"]], "r+b", 0) as lun:
            os.pwrite(lun.fileno(), bytes(100), extent["lun_offset"] + 512 * KIB)
        with open(a / "frame", "rb", 0) as file:
            try:
                result = os.pread(file.fileno(), MIB, 0)
            except OSError as error:
                print(f"pread failed: {error.strerror}")
                return False
        print(
            f"pread returned {len(result)} of {MIB} bytes; they are correct:"
            f" {data.startswith(result)}"
        )
        return result != data


if __name__ == "__main__":
    run_and_exit(run_case)
