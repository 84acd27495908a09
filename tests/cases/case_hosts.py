"""Clusters whose LUN files are on a small file system of their own."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from case_setup import MIB, BugReproduced, create_cluster
from fault_cluster import FaultCluster


def run_program(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


@contextmanager
def mount_host_file_system(file_system_type: str, options: str = "loop") -> Iterator[Path]:
    """Yields a mount point. Its image is the sibling file `image`."""
    with tempfile.TemporaryDirectory() as directory:
        image, mount_point = Path(directory, "image"), Path(directory, "host")
        mount_point.mkdir()
        run_program("truncate", "--size", "640M", image)
        run_program(f"mkfs.{file_system_type}", "-q", image)
        run_program("mount", "-o", options, image, mount_point)
        try:
            yield mount_point
        finally:
            run_program("umount", "--lazy", mount_point)


@contextmanager
def create_stopped_cluster(lun_directory: Path) -> Iterator[FaultCluster]:
    with create_cluster() as cluster:
        cluster.start(mounts=1, size="1G", data_dir=lun_directory)
        cluster.stop()
        yield cluster


def fill_file_system(directory: Path) -> None:
    """Allocates every free block. On XFS, fallocate takes blocks that a write cannot."""
    with open(directory / "log", "ab", buffering=0) as log:
        previous_size = -1
        # A commit frees the blocks of overwritten data, and unused reservations.
        while previous_size != (size := log.seek(0, os.SEEK_END)):
            previous_size = size
            run_program("sync", "--file-system", directory)
            for step_size in (MIB, 4096):
                with suppress(OSError):
                    while True:
                        log.write(bytes(step_size))
            with suppress(OSError):
                while True:
                    os.posix_fallocate(log.fileno(), log.seek(0, os.SEEK_END), 4096)


def verify_start_on_full_host(cluster: FaultCluster, lun_directory: Path) -> None:
    """Starts `cluster` while a log takes every free block."""
    with ExitStack() as cleanups:
        fill_file_system(lun_directory)
        log_writer = subprocess.Popen(
            ["sh", "-c", 'while :; do dd if=/dev/zero bs=4k >>"$0"; sleep 0.1; done',
             lun_directory / "log"], stderr=subprocess.DEVNULL)
        cleanups.callback(log_writer.wait)
        cleanups.callback(log_writer.terminate)
        verify_start(cluster)


def verify_start(cluster: FaultCluster) -> None:
    """Asserts that `cluster up` and a following mutation succeed."""
    try:
        cluster.start()
        (cluster.get_mount_path(0) / "shot").mkdir()
    except (AssertionError, OSError) as error:
        raise BugReproduced from error
