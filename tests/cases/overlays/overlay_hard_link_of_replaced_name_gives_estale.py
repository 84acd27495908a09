"""In an overlay, a hard link gives ESTALE after another file has taken the file's first name.

The overlay revalidates that name for both files, and the request does not show for which.
--control has the layers on a local file system.
"""

import os

from case_calls import get_read_outcome, read_file, write_file
from case_overlays import mount_overlay
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G14"


def run_case() -> None:
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        layer_directory = directory if IS_CONTROL else mount
        os.mkdir(f"{layer_directory}/lower")
        with mount_overlay(layer_directory, f"{directory}/merged") as merged:
            write_file(f"{merged}/frame", b"old")
            os.link(f"{merged}/frame", f"{merged}/backup")
            assert read_file(f"{merged}/backup") == b"old"
            write_file(f"{merged}/staged", b"new")
            os.rename(f"{merged}/staged", f"{merged}/frame")
            outcomes = [get_read_outcome(f"{merged}/backup", b"old"),
                        get_read_outcome(f"{merged}/frame", b"new")]
    print(f"reads of the link and of the new file: {outcomes}")
    assert_correct(set(outcomes) == {"ok"})


if __name__ == "__main__":
    run_and_exit(run_case)
