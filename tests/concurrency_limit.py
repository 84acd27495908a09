"""The number of tests that the CPUs of this machine can run at a time without a long run queue."""

from collections.abc import Collection
from pathlib import Path

SAMPLE_SECONDS = 0.5
# Of the time of the CPUs, the part that must be idle or niced for the limit to grow.
MIN_SPARE_FRACTION = 0.1
# Among the eight times of a CPU in /proc/stat: nice, idle and iowait. Stolen time is not spare.
SPARE_FIELD_INDEXES = (1, 3, 4)


def read_tick_counts(cpus: Collection[int]) -> tuple[int, int]:
    """Returns the spare and the total time of `cpus` since the boot."""
    names = {f"cpu{cpu}" for cpu in cpus}
    rows = [list(map(int, fields[1:9]))
            for fields in map(str.split, Path("/proc/stat").read_text().splitlines())
            if fields[0] in names]
    return (sum(row[index] for row in rows for index in SPARE_FIELD_INDEXES),
            sum(map(sum, rows)))


class ConcurrencyLimit:
    """Grows while the CPUs have spare time, and otherwise keeps ended tests from being replaced."""

    def __init__(self, cpus: Collection[int]) -> None:
        self._cpus = cpus
        self._tick_counts = read_tick_counts(cpus)
        # Bounds the duration of a run beside other load.
        self._min_value = max(4, len(cpus) // 2)
        self.value = self._min_value

    def update_value(self, running_count: int) -> None:
        """Call it every SAMPLE_SECONDS."""
        previous_counts, self._tick_counts = self._tick_counts, read_tick_counts(self._cpus)
        spare_count, total_count = (count - previous_count for count, previous_count
                                    in zip(self._tick_counts, previous_counts))
        step = 1 if spare_count > MIN_SPARE_FRACTION * total_count else -1
        self.value = max(self._min_value, min(self.value, running_count) + step)
