"""A block server whose disk is very slow loses its LUNs to the standby before any mount avoids it.
Neither `status` nor the alert ArenafsBlockServerSlow then names it, and each failback repeats that.

--control has no standby.
"""

import time

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=1, size="2G", paths=1 if IS_CONTROL else 2) as cluster:
        cluster.enable_disk_limits()
        cluster.limit_disk("block-0", MIB // 2)
        cluster.limit_disk("block-1", 8 * MIB)
        for index in range(4):
            cluster.start_rewriter(cluster.get_mount_path(0) / str(index))
        deadline = time.monotonic() + 30
        while ((load := cluster.get_server("block-0")["load"]) != "slow"
               and time.monotonic() < deadline):
            time.sleep(0.5)
        for name in cluster.get_names("block-"):
            cluster.limit_disk(name, 0)
        assert_correct(load == "slow")


if __name__ == "__main__":
    run_and_exit(run_case)
