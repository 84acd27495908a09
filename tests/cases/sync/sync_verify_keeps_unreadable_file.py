"""`sync --verify` does not replace a file that has an unreadable sector on the array. Every run
fails with the read error, and the file keeps giving EIO although the source is intact (SY4).
"""

import os

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster

OPEN_BUG = "G5"


# --control damages the same position with other bytes instead of a read error.
def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.preload_library("libbad_sectors.so", cluster.get_names("block"))
        source = cluster.directory / "source"
        source.mkdir()
        data = os.urandom(MIB)
        (source / "frame").write_bytes(data)
        cluster.run_command("sync", source, "/show")
        extent = cluster.run_json_command("info", "/show/frame")["extents"][0]
        lun_path = cluster.get_lun_paths()[extent["lun_id"]]
        if IS_CONTROL:
            with open(lun_path, "r+b", 0) as lun:
                os.pwrite(lun.fileno(), bytes(512), extent["lun_offset"])
        else:
            with open(f"{lun_path}.bad-sector", "w") as file:
                file.write(str(extent["lun_offset"]))

        for _ in range(3):
            result = run_and_print(cluster, "sync", source, "/show", "--verify")
        assert_correct(result.returncode == 0)
        assert_correct((cluster.get_mount_path(0) / "show/frame").read_bytes() == data)


if __name__ == "__main__":
    run_and_exit(run_case)
