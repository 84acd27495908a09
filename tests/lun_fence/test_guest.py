"""Runs the tests on real reservations, each file in a QEMU guest.

ARENAFS_GUEST_KERNEL is the PACKAGE of scripts/test-kernel.sh. By default it is the distribution's
kernel, on which the NVMe tests are skipped if it is older than Linux 6.13.
"""

import os
import re
import subprocess
from pathlib import Path

import pytest
from harness import REPOSITORY


def download_kernel(directory: Path) -> Path:
    dependencies = subprocess.check_output(["apt-cache", "depends", "linux-image-amd64"], text=True)
    package_name = re.findall(r"Depends: (\S+)", dependencies)[0]
    subprocess.run(["apt-get", "-qq", "-o", "APT::Sandbox::User=root", "download", package_name],
                   cwd=directory, check=True)
    return directory


@pytest.mark.long
@pytest.mark.parametrize("name", ["guest_reservations", "guest_failover"])
def test_file_passes_in_guest(scratch_directory: Path, name: str) -> None:
    package = os.environ.get("ARENAFS_GUEST_KERNEL") or download_kernel(scratch_directory)
    subprocess.run(["timeout", "1800", REPOSITORY / "scripts/test-kernel.sh", package, "-v",
                    f"tests/lun_fence/{name}.py"], check=True)
