"""A replay image holds one log that several versions have extended with random operations.

The volume is small, so freed space is reused. A command that replays differently then changes the
later grants, and the commits under them fail.
"""

import errno
import os
import random
import time
from collections.abc import Callable
from pathlib import Path

import pytest

import harness
from backup_cluster import BackupCluster
from fault_cluster import KIB, MIB
from system_calls import allocate_range, open_descriptor
from volume_image import archive_cluster, describe_volume

ROUND_COUNT = 4
OPERATION_COUNT = 60
PUNCH_HOLE_AND_KEEP_SIZE = 3
EXPECTED_ERRORS = (errno.ENOENT, errno.EEXIST, errno.EDQUOT, errno.EINVAL)


class RandomWorkload:
    """Changes the files of a new directory, whose subdirectories have nested quotas."""

    def __init__(self, cluster: BackupCluster, directory_name: str, seed: int) -> None:
        self._cluster = cluster
        self._random = random.Random(seed)
        self._roots = [path / directory_name for path in cluster.get_mount_paths()]
        # The period is a prime, so the data compresses although its blocks differ.
        self._pattern = self._random.randbytes(251) * (2 * MIB // 251)
        (self._roots[0] / "outer/inner").mkdir(parents=True)
        cluster.run_command("quota", "set", self._roots[0] / "outer", "--bytes", "3M")
        cluster.run_command("quota", "set", self._roots[0] / "outer/inner", "--inodes", 3)

    def run_round(self) -> None:
        operations: list[Callable[[Path, Path], None]] = [
            self._write_range, self._write_range, self._append_records, self._shorten_file,
            self._punch_hole, self._copy_range, self._write_unlinked_file, os.link, os.rename]
        for _ in range(OPERATION_COUNT):
            root = self._random.choice(self._roots)
            paths = [root / self._random.choice(("", "outer", "outer/inner")) /
                     self._random.choice("abcd") for _ in range(2)]
            try:
                self._random.choice(operations)(*paths)
            except OSError as error:
                assert error.errno in EXPECTED_ERRORS, error
        # This extent is mostly unused, so it is compacted after 0.5 s.
        path = self._roots[0] / f"compacted-{self._random.randrange(1 << 32)}"
        path.write_bytes(self._pattern)
        self._shorten_file(path, path)
        time.sleep(1.5)
        for _ in range(16):
            (self._roots[0] / "temporary").write_bytes(self._pattern)

    def _choose_size(self) -> int:
        return self._random.randrange(1, self._random.choice((KIB, 64 * KIB, MIB)))

    def _choose_data(self, size: int) -> bytes:
        return self._pattern[self._random.randrange(251):][:size]

    def _write_range(self, path: Path, _: Path) -> None:
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
            os.pwrite(descriptor, self._choose_data(self._choose_size()), self._choose_size())

    def _append_records(self, path: Path, _: Path) -> None:
        if self._random.randrange(4) > 0:
            return
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC) as descriptor:
            for _index in range(33):
                os.write(descriptor, self._choose_data(100))

    def _shorten_file(self, path: Path, _: Path) -> None:
        """Makes the calls of `rsync --inplace --times`."""
        os.truncate(path, path.stat().st_size // 4)
        os.utime(path, (1_700_000_000, 1_700_000_000))

    def _punch_hole(self, path: Path, _: Path) -> None:
        with open_descriptor(path, os.O_WRONLY) as descriptor:
            allocate_range(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, self._choose_size(),
                           self._choose_size())

    def _copy_range(self, source_path: Path, target_path: Path) -> None:
        with (open_descriptor(source_path, os.O_RDONLY) as source,
              open_descriptor(target_path, os.O_WRONLY | os.O_CREAT) as target):
            os.copy_file_range(source, target, self._choose_size(), 0, self._choose_size())

    def _write_unlinked_file(self, path: Path, _: Path) -> None:
        with open_descriptor(path, os.O_WRONLY) as descriptor:
            path.unlink()
            os.write(descriptor, self._choose_data(self._choose_size()))


def write_replay_image(cluster: BackupCluster, program_paths: list[Path], seed: int,
                       image_path: Path) -> None:
    """Upgrades a new cluster through `program_paths`. No replica takes a snapshot."""
    description = None
    for index, program_path in enumerate(program_paths):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(harness, "ARENAFS", program_path)
            if description is None:
                cluster.start(mounts=2, metadata_servers=1, size="48M", arena_size="2M")
            else:
                cluster.start()
                assert describe_volume(cluster) == description
            workload = RandomWorkload(cluster, f"version-{index}", seed + index)
            for round_index in range(ROUND_COUNT):
                workload.run_round()
                if round_index == 1:
                    cluster.create_backup()
                    cluster.run_command("fence", "mount-1")
                    cluster.wait_until_writable(1)
                assert cluster.run_pass() == []
            description = describe_volume(cluster)
            cluster.stop()
    archive_cluster(cluster, {"volume": description}, image_path)
