"""Damage in a part of an extent that its file has since overwritten prevents `lun remove`
permanently. The error says to delete the files that `scrub findings` names, but every file is
intact, and that list is empty as soon as the scrubber has narrowed the finding (LR2, LR4).
"""

import os

from case_setup import (IS_CONTROL, KIB, MIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)

OPEN_BUG = "G9"


# --control does not damage the overwritten bytes.
def run_case():
    with start_cluster(mounts=2, size="256M", paths=2) as cluster:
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

        for _ in range(2):
            result = run_and_print(cluster, "lun", "remove", extent["lun_id"])
            if result.returncode == 0:
                break
        run_and_print(cluster, "scrub", "run", "--wait")
        findings = run_and_print(cluster, "scrub", "findings").stdout
        assert (cluster.get_mount_path(1) / "frame").read_bytes() == data
        assert_correct(result.returncode == 0 or "/frame" in findings + result.stderr)


if __name__ == "__main__":
    run_and_exit(run_case)
