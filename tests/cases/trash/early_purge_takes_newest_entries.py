"""When the array passes 90%, the leader also purges the newest entries of the trash, although
purging the oldest one leaves the array half empty.

A file that a snapshot had at its deletion has `exclusive_bytes` 0, also after the snapshot is gone.
So has a file that shared its extents. select_entries() therefore expects no space from it, and adds
up to 511 later entries to the same command. Promise TR7.
"""

import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print, start_cluster
from harness import wait_until

OPEN_BUG = "G10"


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        mount_path = cluster.get_mount_path(0)

        def delete_file(name):
            inode_count = cluster.get_status()["inode_count"]
            (mount_path / name).unlink()
            wait_until(lambda: cluster.get_status()["inode_count"] < inode_count, "the reclaim")

        def list_trash_paths():
            entries = cluster.run_json_command("trash", "list", "/")["entries"]
            return [entry["path"] for entry in entries]

        (mount_path / "old-cache").write_bytes(bytes(128 * MIB))
        cluster.run_command("snapshot", "create", "/", "hourly")
        if IS_CONTROL:
            cluster.run_command("snapshot", "delete", "/", "hourly")
            time.sleep(1)
        delete_file("old-cache")
        if not IS_CONTROL:
            cluster.run_command("snapshot", "delete", "/", "hourly")
        time.sleep(2)
        (mount_path / "scene").write_text("a week of work")
        delete_file("scene")
        assert list_trash_paths() == ["/old-cache", "/scene"]

        (mount_path / "render").write_bytes(bytes(108 * MIB))
        wait_until(lambda: "/old-cache" not in list_trash_paths(), "the early purge")
        status = cluster.get_status()
        print(f"free_bytes={status['free_bytes']} of {status['capacity_bytes']}")
        run_and_print(cluster, "trash", "restore", "/scene")
        assert_correct((mount_path / "scene").exists())


if __name__ == "__main__":
    run_and_exit(run_case)
