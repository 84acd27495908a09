"""At an XFS quota, an overwrite of a shared block gets EDQUOT, and the block servers ignore their
reserve. On a kernel without XFS quotas, use scripts/test-kernel.sh.
"""

import os
import sys
from pathlib import Path

from case_hosts import (create_stopped_cluster, mount_host_file_system, run_program,
                        verify_start_on_full_host)
from case_setup import TRIGGER_NOT_REACHED, run_and_exit

GROUP_ID = 4321


def run_case() -> None:
    if not Path("/proc/fs/xfs/xqmstat").exists():
        sys.exit(TRIGGER_NOT_REACHED)
    with mount_host_file_system("xfs", "loop,grpquota") as host:
        os.chown(host, -1, GROUP_ID)
        host.chmod(0o2755)
        run_program("xfs_quota", "-x", "-c", f"limit -g bhard=200m {GROUP_ID}", host)
        with create_stopped_cluster(host) as cluster:
            for path in cluster.get_lun_paths():
                run_program("cp", "--reflink=always", path, f"{path}.backup")
            verify_start_on_full_host(cluster, host)


if __name__ == "__main__":
    run_and_exit(run_case)
