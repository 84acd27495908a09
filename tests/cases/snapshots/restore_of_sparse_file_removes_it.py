"""Under a quota, `snapshot restore` of a sparse file with short slices removes the present file and
cannot create either version again, also not by the undo, although both fit the quota 20 times.

copy_data() in src/client/tree_restore.cc writes zeros into the holes when the store refuses to
share the slices. replace_file() expects only `mapped_bytes`, so it removes the file. Promises SN10
and Q4.
"""

import os

from case_setup import (IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)

RECORD_COUNT = 3000


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        path = cluster.get_mount_path(0) / "show/index"
        path.parent.mkdir()
        cluster.run_command("quota", "set", "/show", "--bytes", "500KiB")
        with open(path, "wb", buffering=0) as file:
            for index in range(RECORD_COUNT):
                os.pwrite(file.fileno(), b"a record", index * (8 if IS_CONTROL else 200))
            file.truncate(MIB)
        cluster.run_command("snapshot", "create", "/show", "daily")
        path.chmod(0o600)
        run_and_print(cluster, "du", "/show")
        run_and_print(cluster, "snapshot", "restore", "/show", "daily")
        print(f"after the restore: {os.listdir(path.parent)}, expected ['index']")
        undo_name = cluster.run_json_command("snapshot", "list")["snapshots"][-1]["name"]
        run_and_print(cluster, "snapshot", "restore", "/show", undo_name)
        print(f"after the undo: {os.listdir(path.parent)}")
        assert_correct(path.exists())


if __name__ == "__main__":
    run_and_exit(run_case)
