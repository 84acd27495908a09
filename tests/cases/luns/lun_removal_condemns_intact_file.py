"""While no scrubber reads, `lun remove` turns damage in the overwritten part of an extent into a
finding for the intact rest of the file, and tells the operator to delete that file.

ExtentMover::report_damage() reports the whole extent instead of the blocks that failed. Promises S4
(the range of a finding gives EIO) and LR4.
"""

import os

from case_setup import (IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)

OPEN_BUG = "G9"


# --control does not damage the overwritten bytes.
def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
        cluster.run_command("scrub", "pause")
        path = cluster.get_mount_path(0) / "frame"
        path.write_bytes(os.urandom(MIB))
        extent = cluster.run_json_command("info", path)["extents"][0]
        assert extent["length"] > 512 * KIB
        with open(path, "r+b") as file:
            file.write(os.urandom(128 * KIB))
        data = path.read_bytes()
        if not IS_CONTROL:
            with open(cluster.get_lun_paths()[extent["lun_id"]], "r+b", 0) as lun:
                os.pwrite(lun.fileno(), bytes(512), extent["lun_offset"])

        run_and_print(cluster, "lun", "remove", extent["lun_id"])
        findings = run_and_print(cluster, "scrub", "findings").stdout
        assert (cluster.get_mount_path(1) / "frame").read_bytes() == data
        assert_correct("/frame" not in findings)


if __name__ == "__main__":
    run_and_exit(run_case)
