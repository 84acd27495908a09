"""In an overlay, a directory's rename to a deleted name leaves an entry that cannot be removed
(EX5, D1, P2).

After `rm -r out; mv stage/out out`, `stage` still lists `out`, whose `stat` gives ENOENT, and
`rm -r stage` fails. The overlay exchanges the directory with the whiteout, and unlinks that without
a lookup. The daemon expects the directory of the thread's earlier lookup, and gives ESTALE.
--control has the layers on a local file system.
"""

import os

from case_calls import try_call
from case_overlays import mount_overlay
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G14"


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        layer_directory = directory if IS_CONTROL else mount
        os.makedirs(f"{layer_directory}/lower/out")
        with mount_overlay(layer_directory, f"{directory}/merged") as merged:
            os.makedirs(f"{merged}/stage/out")
            os.rmdir(f"{merged}/out")
            os.rename(f"{merged}/stage/out", f"{merged}/out")
            names = os.listdir(f"{merged}/stage")
            outcome = try_call(os.rmdir, f"{merged}/stage")
    print(f"names in stage: {names}; its rmdir: {outcome}")
    assert_correct(not names and outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
