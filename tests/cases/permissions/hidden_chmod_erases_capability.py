"""In a container, `chmod u-s` by a user with CAP_FOWNER erases security.capability."""

import os
import stat
import struct
import subprocess
from pathlib import Path

from case_containers import start_cluster_for_container
from case_setup import assert_correct, run_and_exit


def change_privileged_file(path: Path, *command: str) -> list[str]:
    """Runs `command` as a non-owner on a new file, and returns its remaining attribute names."""
    path.touch()
    os.chown(path, 1000, 1000)
    os.chmod(path, 0o4775)
    os.setxattr(path, "security.capability", struct.pack("<5I", 0x2000001, 1, 0, 0, 0))
    subprocess.run(["setpriv", "--reuid=1001", "--regid=1000", "--clear-groups", *command, path],
                   check=True)
    assert stat.S_IMODE(path.stat().st_mode) == 0o775
    return os.listxattr(path)


def run_case() -> None:
    with start_cluster_for_container(mounts=1, size="128M") as cluster:
        mount = cluster.get_mount_path(0)
        chmod_names = change_privileged_file(
            mount / "chmod", "--inh-caps=+fowner", "--ambient-caps=+fowner", "chmod", "u-s")
        fallocate_names = change_privileged_file(
            mount / "fallocate", "fallocate", "--punch-hole", "--length=1")
    print(f"attributes after chmod: {chmod_names}; after fallocate: {fallocate_names}")
    assert_correct(chmod_names)
    assert_correct(not fallocate_names)


if __name__ == "__main__":
    run_and_exit(run_case)
