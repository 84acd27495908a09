"""At a Btrfs quota, a block server that starts keeps its LUNs closed (N205). The quota also covers
metadata, so Btrfs refuses a write to a preallocated block, a clone and even a truncation.
"""

from case_hosts import (create_stopped_cluster, mount_host_file_system, run_program,
                        verify_start_on_full_host)
from case_setup import run_and_exit

OPEN_BUG = "N205"


def run_case() -> None:
    with mount_host_file_system("btrfs") as host:
        run_program("btrfs", "quota", "enable", host)
        run_program("btrfs", "qgroup", "limit", "300M", host)
        with create_stopped_cluster(host) as cluster:
            verify_start_on_full_host(cluster, host)


if __name__ == "__main__":
    run_and_exit(run_case)
