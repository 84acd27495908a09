"""`snapshot restore` of an overwritten file with two names needs quota for both versions, so it
fails on every repetition although the total would not change. The fix of 0.7.0 covers only one
name.

replace_file() in src/client/tree_restore.cc gives up unless `link_count` is 1. Promises SN10 and
Q7.
"""

import os

from case_setup import (IS_CONTROL, MIB, assert_correct, run_and_exit, run_and_print,
                        start_cluster)


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        path = cluster.get_mount_path(0) / "show/v001.exr"
        path.parent.mkdir()
        cluster.run_command("quota", "set", "/show", "--bytes", "7MiB")
        old_data = os.urandom(4 * MIB)
        path.write_bytes(old_data)
        if not IS_CONTROL:
            os.link(path, path.with_name("latest.exr"))
        cluster.run_command("snapshot", "create", "/show", "daily")
        path.write_bytes(os.urandom(4 * MIB))
        for _ in range(2):
            run_and_print(cluster, "snapshot", "restore", "/show", "daily")
        assert_correct(path.read_bytes() == old_data)


if __name__ == "__main__":
    run_and_exit(run_case)
