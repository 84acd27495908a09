"""If writers fill the remaining LUNs during `lun remove`, the trash is no longer purged for space.
After a user truncates files to make room, a write waits for `operation_timeout` and gives EIO
instead of ENOSPC.

compute_excess_bytes() subtracts `trash_bytes` from a `free_bytes` that has saturated at zero, so
the result wraps. The leader gives ENOSPC only with an empty trash. Promises S16 and TR7.
"""

import errno
import os
import time

from case_calls import fill_volume, try_call
from case_lun_removal import list_lun_ids, start_slow_removal
from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G10"


def list_used_lun_ids(cluster, path):
    return {extent["lun_id"] for extent in cluster.run_json_command("info", path)["extents"]}


# --control removes no LUN.
def run_case():
    with start_cluster(mounts=1, size="256M", arena_size="4M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        mount_path = cluster.get_mount_path(0)
        paths = [mount_path / f"plate-{index}" for index in range(80)]
        for path in paths:
            path.write_bytes(os.urandom(MIB))
        lun_ids = set(list_lun_ids(cluster, "block-0"))
        old_paths = [path for path in paths if list_used_lun_ids(cluster, path) <= lun_ids]
        if not IS_CONTROL:
            start_slow_removal(cluster)
            time.sleep(2)
        fill_volume(mount_path, MIB)

        for path in old_paths[::2]:
            os.truncate(path, 0)
        time.sleep(3)
        start_time = time.monotonic()
        outcome = try_call((mount_path / "frame").write_bytes, os.urandom(4 * MIB))
        seconds, status = time.monotonic() - start_time, cluster.get_status()
        print(f"write: {outcome} after {seconds:.1f} s;", *(f"{key}={status[key]}" for key in (
            "trash_entry_count", "trash_bytes", "free_bytes", "capacity_bytes")))
        assert_correct(outcome in ("ok", os.strerror(errno.ENOSPC)))


if __name__ == "__main__":
    run_and_exit(run_case)
