"""While one region of a LUN takes 3 s per read, reads of that LUN fail with EIO (P1).

--default-timeout keeps the operation_timeout of 60 s.
"""

import os
import sys
import threading
import time

from administration import edit_config
from case_faults import FaultyDisk
from case_setup import (IS_CONTROL, KIB, MIB, assert_correct, create_cluster_with_cleanups,
                        run_and_exit)

DELAY_SECONDS = 0.35 if IS_CONTROL else 3
SLOW_READER_COUNT = 3
LOAD_SECONDS = 10
OPERATION_TIMEOUT = "60s" if "--default-timeout" in sys.argv else "15s"


class SlowRegionDisk(FaultyDisk):
    slow_ranges = ()

    def read_range(self, offset, length):
        if any(offset in slow_range for slow_range in self.slow_ranges):
            time.sleep(DELAY_SECONDS)
        return super().read_range(offset, length)


def read_chunks(path, offsets, end_time, results):
    """Reads 4 KiB at each offset once, so that no cache of the mount answers."""
    with open(path, "rb", 0) as file:
        for offset in offsets:
            start_time = time.monotonic()
            if start_time > end_time:
                break
            error_number = 0
            try:
                os.pread(file.fileno(), 4 * KIB, offset)
            except OSError as error:
                error_number = error.errno
            results.append((round(time.monotonic() - start_time, 2), error_number))
            time.sleep(0.05)


def run_case():
    with create_cluster_with_cleanups() as (cluster, cleanups):
        cluster.start(mounts=1, size="1G", block_servers=1)
        extents = {}
        for name in ("slow", "intact"):
            with open(cluster.get_mount_path(0) / name, "wb") as file:
                file.write(os.urandom(96 * MIB))
            extents[name] = cluster.run_json_command("info", cluster.get_mount_path(0) / name)[
                "extents"
            ]
        cluster.run_command("scrub", "pause", check=False)
        lun_id = max(range(4), key=lambda lun_id: min(
            sum(extent["lun_id"] == lun_id for extent in value) for value in extents.values()))
        offsets = {}
        for name in extents:
            extents[name] = [extent for extent in extents[name] if extent["lun_id"] == lun_id]
            offsets[name] = [extent["offset"] + offset for extent in extents[name]
                             for offset in range(0, extent["length"], 128 * KIB)][::-1]
        cluster.stop()
        with edit_config(cluster) as config:
            config["timers"] = {"operation_timeout": OPERATION_TIMEOUT}
            for lun in config["block_servers"][0]["luns"]:
                lun["direct_io"] = True
        disk = SlowRegionDisk(cluster.get_lun_paths()[lun_id])
        cleanups.callback(disk.unmount)
        cluster.start()
        disk.slow_ranges = [range(extent["lun_offset"], extent["lun_offset"] + extent["length"])
                            for extent in extents["slow"]]
        end_time = time.monotonic() + LOAD_SECONDS
        slow_results, results = [], []
        threads = [threading.Thread(target=read_chunks, args=[
            cluster.get_mount_path(0) / "slow", offsets["slow"][index::SLOW_READER_COUNT], end_time,
            slow_results]) for index in range(SLOW_READER_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(DELAY_SECONDS + 1)
        read_chunks(cluster.get_mount_path(0) / "intact", offsets["intact"], end_time, results)
        for thread in threads:
            thread.join()
        disk.slow_ranges = ()
    print(f"last (seconds, errno) of the slow file: {slow_results[-6:]}")
    print(f"last (seconds, errno) of the intact file: {results[-6:]}")
    assert_correct(not any(error_number for _, error_number in slow_results + results))


if __name__ == "__main__":
    run_and_exit(run_case)
