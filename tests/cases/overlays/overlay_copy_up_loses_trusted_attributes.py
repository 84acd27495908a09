"""An overlay's copy-up loses `trusted.` attributes if root without CAP_SYS_ADMIN causes it, as in a
container (EX5, D12).

The overlay lists them with the mounter's capabilities. The daemon omits them by the caller's own.
--control has the layers on a local file system.
"""

import os
import subprocess

from case_calls import write_file
from case_overlays import mount_overlay
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G14"
ATTRIBUTE_NAME = "trusted.origin"


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        layer_directory = directory if IS_CONTROL else mount
        os.mkdir(f"{layer_directory}/lower")
        write_file(f"{layer_directory}/lower/plate", b"pixels")
        os.setxattr(f"{layer_directory}/lower/plate", ATTRIBUTE_NAME, b"scanner")
        with mount_overlay(layer_directory, f"{directory}/merged") as merged:
            subprocess.run(["setpriv", "--bounding-set=-sys_admin", "touch", f"{merged}/plate"],
                           check=True)
            names = os.listxattr(f"{merged}/plate")
    print(f"attributes after the copy-up: {names}")
    assert_correct(ATTRIBUTE_NAME in names)


if __name__ == "__main__":
    run_and_exit(run_case)
