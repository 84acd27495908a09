"""Removes half of the LUNs of a volume with 16 MiB of files and 144 MiB in the trash."""

import os

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_print, start_cluster
from harness import wait_until


def run_case(file_size: int) -> None:
    """--control has no trash."""
    data = os.urandom(file_size)
    live_count = 16 * MIB // file_size
    with start_cluster(mounts=1, size="256M", arena_size="4M") as cluster:
        if IS_CONTROL:
            cluster.disable_trash()
        paths = [cluster.get_mount_path(0) / str(index) for index in range(10 * live_count)]
        for path in paths:
            path.write_bytes(data)
        for path in paths[live_count:]:
            path.unlink()
        wait_until(lambda: cluster.get_status()["free_bytes"] > 200 * MIB, "the space is free")
        lun_ids = [lun["id"] for lun in cluster.run_json_command("lun", "list")]
        result = run_and_print(cluster, "lun", "remove", *lun_ids[len(lun_ids) // 2:])
        assert_correct(result.returncode == 0)
        assert_correct(all(path.read_bytes() == data for path in paths[:live_count]))
        # The remaining LUNs have room for over half of the deleted files.
        entry_count = cluster.get_status()["trash_entry_count"]
        assert_correct(IS_CONTROL or 2 * entry_count >= len(paths) - live_count)
        cluster.run_command("fsck")
