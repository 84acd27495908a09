"""When 12 of the 16 LUNs of a block server hang, reads of the healthy ones fail too (P1)."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from administration import edit_config
from case_calls import get_read_outcome, write_file
from case_faults import FaultyDisk
from case_setup import IS_CONTROL, KIB, assert_correct, run_and_exit, start_cluster

LUN_COUNT = 16
HUNG_COUNT = 4 if IS_CONTROL else 12


class HangingDisk(FaultyDisk):
    is_running = threading.Event()

    def read_range(self, offset, length):
        self.is_running.wait()
        return super().read_range(offset, length)

    def write_range(self, offset, data):
        self.is_running.wait()
        super().write_range(offset, data)


def run_case():
    """--control hangs 4 LUNs."""
    with start_cluster(mounts=2, size="512M", block_servers=1, arena_size="1M") as cluster:
        cluster.stop()
        with edit_config(cluster) as config:
            config["timers"] = {"operation_timeout": "10s"}
            luns = config["block_servers"][0]["luns"]
            new_ids = range(len(luns), LUN_COUNT)
            luns += [{"id": lun_id, "path": f"luns/lun-{lun_id}.img", "size": luns[0]["size"]}
                     for lun_id in new_ids]
            for lun in luns:
                lun["direct_io"] = True
        for lun_id in new_ids:
            cluster.run_command("format", "--lun", lun_id)
        HangingDisk.is_running.set()
        disks = [HangingDisk(str(path)) for path in cluster.get_lun_paths()[-HUNG_COUNT:]]
        try:
            cluster.start()
            a, b = cluster.get_mount_paths()
            data = os.urandom(300 * KIB)
            names = {True: [], False: []}
            for index in range(LUN_COUNT * 20):
                write_file(a / str(index), data)
                extents = cluster.run_json_command("info", a / str(index))["extents"]
                is_hung = any(extent["lun_id"] >= LUN_COUNT - HUNG_COUNT for extent in extents)
                names[is_hung].append(str(index))
            HangingDisk.is_running.clear()
            with ThreadPoolExecutor(len(names[True]) + 1) as executor:
                for name in names[True]:
                    executor.submit(get_read_outcome, b / name, data)
                time.sleep(6)
                start_time = time.monotonic()
                outcome = get_read_outcome(b / names[False][0], data)
                print(f"healthy LUN: {outcome} after {time.monotonic() - start_time:.1f} s")
                HangingDisk.is_running.set()
        finally:
            HangingDisk.is_running.set()
            cluster.stop()
            for disk in disks:
                disk.unmount()
        assert_correct(outcome == "ok")


if __name__ == "__main__":
    run_and_exit(run_case)
