"""After a short loss of its storage, a block server takes back LUNs that it cannot write (FO1,
FO4).

A failed fdatasync makes a LUN read-only in that process, which still reports its path as usable.
The failback moves the LUN there from a server that can write it. Once that has happened to both
servers in turn, every write gives EIO, although each LUN has a standby that can write.
"""

import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from case_storage_loss import enable_storage_loss, interrupt_storage, run_writers


def run_case():
    """--control pauses each block server instead."""
    with start_cluster(mounts=1, size="2G", paths=2) as cluster:
        cluster.set_timers(failback_delay="2s", operation_timeout="20s")
        flag_paths = {name: enable_storage_loss(cluster, name) for name in ("block-0", "block-1")}
        with run_writers(cluster.get_mount_path(0)) as errors:
            for name, flag_path in flag_paths.items():
                interrupt_storage(cluster, name, flag_path, is_pause=IS_CONTROL)
                time.sleep(10)
        for server in cluster.get_status()["block_servers"]:
            print(server["name"], server["lun_problems"].count("read-only"), "LUNs are read-only")
        print(f"errors={errors}")
        assert_correct(not errors)


if __name__ == "__main__":
    run_and_exit(run_case)
