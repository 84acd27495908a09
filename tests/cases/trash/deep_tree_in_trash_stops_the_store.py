"""After a user has deleted a deeply nested tree, `trash list` of any other path stops the leader
for 10 s or more, and then its successor. Calls on all mounts give EIO, and the command fails.

list_trash() builds the path of 2,048 entries per request, before it filters them, and
find_parent_path() takes time quadratic in the depth. `trash restore`, `purge` and `set` send the
same request. Promises TR3, R23 and P5 (I/O is refused although every replica runs).
"""

import os
import subprocess
import time

from case_calls import try_call
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G18"
DEPTH = 3000
NAME = "d" * 200


def run_case():
    with start_cluster(mounts=1, size="256M", paths=2) as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "24h")
        mount_path = cluster.get_mount_path(0)
        (mount_path / "show").mkdir()
        (mount_path / "scratch").mkdir()
        os.chdir(mount_path / "scratch")
        for index in range(DEPTH):
            os.mkdir(f"{NAME}{index}")
            if not IS_CONTROL:
                os.chdir(f"{NAME}{index}")
        os.chdir("/")
        subprocess.run(["rm", "-rf", mount_path / "scratch"], check=True)

        start_time = time.monotonic()
        listing = cluster.start_child(ARENAFS, "trash", "list", "/show", "--config",
                                      cluster.config_path)
        outcome = "ok"
        while listing.poll() is None and outcome == "ok":
            outcome = try_call(os.utime, mount_path / "show")
            time.sleep(0.05)
        print(f"utime: {outcome} after {time.monotonic() - start_time:.1f} s, exit code of the "
              f"command: {listing.wait()} after {time.monotonic() - start_time:.1f} s")
        cluster.wait_until_writable(0)
        print(f"the mount works after {time.monotonic() - start_time:.1f} s")
        assert_correct(outcome == "ok" and listing.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
