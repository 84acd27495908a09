"""link_beside_unlink_gives_enoent with a daemon that lacks CAP_DAC_READ_SEARCH."""

from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster
from link_beside_unlink_gives_enoent import run_workloads


def run_case():
    with start_cluster(mounts=2) as cluster:
        if not IS_CONTROL:
            restart_mount_with_prefix(cluster, "setpriv", "--bounding-set", "-dac_read_search")
        return run_workloads(*map(str, cluster.get_mount_paths()))


if __name__ == "__main__":
    run_and_exit(run_case)
