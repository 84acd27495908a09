"""The number of tests that this machine can run at a time without saturating its CPUs or disk."""

import os
import tempfile
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from harness import TEST_DIRECTORY

SAMPLE_SECONDS = 0.5
# Of the time of the CPUs, the part that must be spare for the limit to grow.
MIN_SPARE_FRACTION = 0.1
# How much of each time in /proc/stat is spare: user, nice, system, idle, iowait, irq, softirq and
# steal. The niced linters get the share of their session even on saturated CPUs.
SPARE_WEIGHTS = (0, 0.4, 0, 1, 1, 0, 0, 0)
# A tenth of the time after which a replica reports its disk as stalled.
MAX_SYNC_SECONDS = 0.1


def read_tick_counts(cpus: Collection[int]) -> tuple[float, int]:
    """Returns the spare and the total time of `cpus` since the boot."""
    names = {f"cpu{cpu}" for cpu in cpus}
    rows = [list(map(int, fields[1:9]))
            for fields in map(str.split, Path("/proc/stat").read_text().splitlines())
            if fields[0] in names]
    return (sum(count * weight for row in rows for count, weight in zip(row, SPARE_WEIGHTS)),
            sum(map(sum, rows)))


def measure_sync_seconds(descriptor: int) -> float:
    """Returns the duration of a write like that of a replica's log."""
    start_time = time.monotonic()
    # A test can fill the disk.
    with suppress(OSError):
        os.pwrite(descriptor, bytes(4096), 0)
        os.fdatasync(descriptor)
    return time.monotonic() - start_time


class ConcurrencyLimit:
    """Grows while the machine has spare capacity. Otherwise it falls, and ends no running test."""

    def __init__(self, cpus: Collection[int]) -> None:
        self._cpus = cpus
        self._tick_counts = read_tick_counts(cpus)
        self._probe_file = tempfile.TemporaryFile(dir=TEST_DIRECTORY)
        # Bounds the duration of a run beside other load.
        self._min_value = max(4, len(cpus) // 2)
        self.value = self._min_value

    def measure_spare_capacity(self) -> bool:
        """Takes SAMPLE_SECONDS, and the time of one write."""
        time.sleep(SAMPLE_SECONDS)
        is_disk_slow = measure_sync_seconds(self._probe_file.fileno()) > MAX_SYNC_SECONDS
        previous_counts, self._tick_counts = self._tick_counts, read_tick_counts(self._cpus)
        spare_count, total_count = (count - previous_count for count, previous_count
                                    in zip(self._tick_counts, previous_counts))
        return spare_count > MIN_SPARE_FRACTION * total_count and not is_disk_slow

    def update_value(self, has_spare_capacity: bool, running_count: int) -> None:
        step = 1 if has_spare_capacity else -1
        self.value = max(self._min_value, min(self.value, running_count) + step)
