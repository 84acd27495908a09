"""After a copy has shared the LUN files' blocks, XFS needs space to overwrite them, so the cluster
does not start on a full host.
"""

from case_hosts import (create_stopped_cluster, mount_host_file_system, run_program,
                        verify_start_on_full_host)
from case_setup import run_and_exit


def run_case() -> None:
    with mount_host_file_system("xfs") as host, create_stopped_cluster(host) as cluster:
        for path in cluster.get_lun_paths():
            run_program("cp", "--reflink=always", path, f"{path}.backup")
        verify_start_on_full_host(cluster, host)


if __name__ == "__main__":
    run_and_exit(run_case)
