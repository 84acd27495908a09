import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import wait_until
from lun_writers import BLOCK_SIZE, Writer, Writers


@pytest.fixture
def start_writer(scratch_directory: Path) -> Iterator[Callable[..., Writer]]:
    with Writers(scratch_directory) as writers:
        yield writers.start_writer


@pytest.fixture
def lun_path(scratch_directory: Path) -> Path:
    path = scratch_directory / "lun.img"
    path.write_bytes(bytes(4 * BLOCK_SIZE))
    return path


@pytest.fixture(scope="session")
def iscsi_daemon() -> Iterator[None]:
    with subprocess.Popen(["iscsid", "--foreground"], stderr=subprocess.DEVNULL) as daemon:
        wait_until(lambda: "ISCSIADM" in Path("/proc/net/unix").read_text(), "iscsid listened")
        yield
        daemon.kill()


@pytest.fixture(scope="module", params=["scsi", "nvme"])
def reservation_method(request: pytest.FixtureRequest) -> str:
    assert "IS_KERNEL_GUEST" in os.environ, "run this test with scripts/test-kernel.sh"
    if request.param == "scsi":
        request.getfixturevalue("iscsi_daemon")
    elif tuple(map(int, os.uname().release.split(".")[:2])) < (6, 13):
        pytest.skip("the NVMe target has reservations since Linux 6.13")
    return str(request.param)
