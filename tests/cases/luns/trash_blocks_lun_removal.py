"""`lun remove` refuses for lack of space that only the trash occupies, and `df` counts as free."""

import os

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until

DATA = os.urandom(4 * MIB)


def run_case() -> None:
    """--control has no trash."""
    with start_cluster(mounts=1, size="256M", arena_size="4M") as cluster:
        if IS_CONTROL:
            cluster.disable_trash()
        paths = [cluster.get_mount_path(0) / str(index) for index in range(40)]
        for path in paths:
            path.write_bytes(DATA)
        for path in paths[4:]:
            path.unlink()
        wait_until(lambda: cluster.get_status()["free_bytes"] > 200 * MIB, "the space is free")
        lun_ids = [lun["id"] for lun in cluster.run_json_command("lun", "list")]
        result = run_and_print(cluster, "lun", "remove", *lun_ids[len(lun_ids) // 2:])
        assert_correct(result.returncode == 0)
        assert_correct(all(path.read_bytes() == DATA for path in paths[:4]))
        # The remaining LUNs have room for over half of the deleted files.
        assert_correct(IS_CONTROL or cluster.get_status()["trash_entry_count"] >= 18)
        cluster.run_command("fsck")


if __name__ == "__main__":
    run_and_exit(run_case)
