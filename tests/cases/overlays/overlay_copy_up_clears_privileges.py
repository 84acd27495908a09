"""An overlay's copy-up loses set-user-ID, set-group-ID and security.capability (EX5, D1, D12).

Root only touches or renames each file. The overlay copies the mode and the extended attributes, and
then sets the owner without asking to clear privileges. The daemon clears them for every SETATTR
with an owner. --control has the layers on a local file system.
"""

import os
import struct

from case_overlays import mount_overlay
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G14"
CAPABILITY_NAME = "security.capability"
CAP_NET_RAW = 13
CAPABILITY_VALUE = struct.pack("<5I", 0x02000001, 1 << CAP_NET_RAW, 0, 0, 0)
MODES = {"passwd": 0o4755, "wall": 0o2755, "ping": 0o755}


def read_privileges(path):
    return f"mode={os.stat(path).st_mode:o} capability={CAPABILITY_NAME in os.listxattr(path)}"


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        layer_directory = directory if IS_CONTROL else mount
        os.mkdir(f"{layer_directory}/lower")
        for name, mode in MODES.items():
            with open(f"{layer_directory}/lower/{name}", "wb") as file:
                file.write(b"program")
            os.chmod(f"{layer_directory}/lower/{name}", mode)
        os.setxattr(f"{layer_directory}/lower/ping", CAPABILITY_NAME, CAPABILITY_VALUE)
        with mount_overlay(layer_directory, f"{directory}/merged") as merged:
            expected = {name: read_privileges(f"{merged}/{name}") for name in MODES}
            for name in MODES:
                os.utime(f"{merged}/{name}")
            actual = {name: read_privileges(f"{merged}/{name}") for name in MODES}
    for name in MODES:
        print(f"{name}: {actual[name]}, expected {expected[name]}")
    assert_correct(actual == expected)


if __name__ == "__main__":
    run_and_exit(run_case)
