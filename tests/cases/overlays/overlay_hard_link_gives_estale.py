"""In an overlay, a hard link gives ESTALE after the file's first name is removed (EX5, D1, D13).

After `ln first second; cat second; rm first`, the remaining name can be neither read nor removed.
The overlay keeps the upper entry of the first name for the inode, and revalidates it for each other
name. The daemon answers that it is absent. --control has the layers on a local file system.
"""

import os

from case_calls import get_read_outcome, read_file, try_call, write_file
from case_overlays import mount_overlay
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G14"
DATA = b"frame"


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        layer_directory = directory if IS_CONTROL else mount
        os.mkdir(f"{layer_directory}/lower")
        with mount_overlay(layer_directory, f"{directory}/merged") as merged:
            write_file(f"{merged}/first", DATA)
            os.link(f"{merged}/first", f"{merged}/second")
            assert read_file(f"{merged}/second") == DATA
            os.unlink(f"{merged}/first")
            outcomes = [get_read_outcome(f"{merged}/second", DATA) for _ in range(3)]
            outcomes.append(try_call(os.unlink, f"{merged}/second"))
    print(f"three reads and an unlink: {outcomes}")
    assert_correct(set(outcomes) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
