"""In a container, uid 0 without capabilities lists `trusted.` attributes."""

import os
import subprocess
import sys

from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit


def run_case():
    with start_cluster_for_container(mounts=1, size="64M") as cluster:
        path = cluster.get_mount_path(0) / "frame"
        path.touch()
        os.setxattr(path, "trusted.name", b"")
        names = subprocess.check_output(
            ["setpriv", "--bounding-set=-all", "--inh-caps=-all", sys.executable, "-c",
             "import os, sys; print(os.listxattr(sys.argv[1]))", path], text=True)
    print(names)
    assert_correct("trusted.name" not in names)


if __name__ == "__main__":
    run_and_exit(run_case)
