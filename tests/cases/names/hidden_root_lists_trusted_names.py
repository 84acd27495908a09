"""With the daemon in a container, uid 0 without capabilities lists `trusted.` attributes."""

import os
import subprocess
import sys

from case_faults import restart_mount_with_prefix
from case_setup import IS_CONTROL, run_and_exit, start_cluster


def run_case():
    with start_cluster(mounts=1, size="64M") as cluster:
        if not IS_CONTROL:
            restart_mount_with_prefix(cluster, "unshare", "--pid", "--fork", "--kill-child")
        path = cluster.get_mount_path(0) / "frame"
        path.touch()
        os.setxattr(path, "trusted.name", b"")
        names = subprocess.check_output(
            ["setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c",
             "import os, sys; print(os.listxattr(sys.argv[1]))", path], text=True)
    print(names)
    return "trusted.name" in names


if __name__ == "__main__":
    run_and_exit(run_case)
