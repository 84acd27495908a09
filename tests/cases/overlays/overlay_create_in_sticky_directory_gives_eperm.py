"""In an overlay's sticky directory, a user cannot create a name that was deleted from the lower
layer (EX5, D1, D11).

The user removes an own file from /tmp and creates it again. The overlay renames the new inode over
root's whiteout, with the user's fsuid and the mounter's CAP_FOWNER. The daemon reads the user's own
capabilities from /proc, and refuses with EPERM. --control has the layers on a local file system.
"""

import os

from case_overlays import mount_overlay, run_as_user
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G14"


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        layer_directory = directory if IS_CONTROL else mount
        os.makedirs(f"{layer_directory}/lower/tmp")
        os.chmod(f"{layer_directory}/lower/tmp", 0o1777)
        assert run_as_user(f"{layer_directory}/lower/tmp", "echo old >job.log; mkdir cache")
        with mount_overlay(layer_directory, f"{directory}/merged") as merged:
            assert run_as_user(f"{merged}/tmp", "rm job.log; rmdir cache")
            results = [run_as_user(f"{merged}/tmp", command)
                       for command in ("echo new >job.log", "mkdir cache")]
    assert_correct(all(results))


if __name__ == "__main__":
    run_and_exit(run_case)
