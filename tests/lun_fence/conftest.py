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


@pytest.fixture
def network_file_system_prefix(scratch_directory: Path) -> tuple[str, ...]:
    """Returns the prefix of a command to which each file appears to be on NFS."""
    library_path = scratch_directory / "nfs_type.so"
    source = """#include <linux/magic.h>
        #include <sys/vfs.h>
        int fstatfs(int descriptor, struct statfs* status) {
          *status = (struct statfs){.f_type = NFS_SUPER_MAGIC};
          return 0;
        }
        int fstatfs64(int, struct statfs*) __attribute__((alias("fstatfs")));"""
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path], input=source,
                   text=True, check=True)
    return ("env", f"LD_PRELOAD={library_path}")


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
