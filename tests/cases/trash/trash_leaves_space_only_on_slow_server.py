"""With the default trash, one slow block server of four stops most writes to the others (FC5, TR7).

Under steady churn the trash keeps the array 90% full, and is purged only until a tenth of the array
is unused. Mounts avoid the slow server, so that tenth collects there and the fast servers stay full
of trash, although `df` shows the volume as nearly empty.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from case_setup import IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

SERVER_RATE = 20 * MIB
WRITER_COUNT = 12
MOUNT_COUNT = 4
DATA = os.urandom(4 * MIB)


def run_case():
    """--control sets the trash to keep nothing."""
    with start_cluster(mounts=MOUNT_COUNT, block_servers=4, size="1G", arena_size="4M") as cluster:
        cluster.run_command("trash", "set", "/", "--keep", "0s" if IS_CONTROL else "24h")
        cluster.run_command("scrub", "pause")
        cluster.enable_disk_limits()
        for index in range(4):
            cluster.limit_disk(f"block-{index}", SERVER_RATE)
        durations, errors, stop_flags = [], [], []

        def write_frames(writer_index):
            mount_path = cluster.get_mount_path(writer_index % MOUNT_COUNT)
            for frame_index in count():
                path = mount_path / f"{writer_index}-{frame_index}"
                start_time = time.monotonic()
                try:
                    path.write_bytes(DATA)
                    path.unlink()
                    durations.append(time.monotonic() - start_time)
                except OSError as error:
                    errors.append(error.strerror)
                if stop_flags:
                    return

        def measure_rate(seconds):
            start_count = len(durations)
            time.sleep(seconds)
            return (len(durations) - start_count) * len(DATA) / seconds

        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            try:
                futures = [pool.submit(write_frames, index) for index in range(WRITER_COUNT)]
                deadline = time.monotonic() + 40
                while len(durations) * len(DATA) < 1024 * MIB and time.monotonic() < deadline:
                    time.sleep(0.1)
                healthy_rate = measure_rate(8)
                cluster.limit_disk("block-0", SERVER_RATE // 10)
                time.sleep(10)
                rates = [measure_rate(10) for _ in range(4)]
                status = os.statvfs(cluster.get_mount_path(0))
            finally:
                stop_flags.append(True)
                cluster.limit_disk("block-0", SERVER_RATE)
        for future in futures:
            future.result()
        print(f"healthy_rate={healthy_rate / MIB:.0f} MiB/s "
              f"rates={[round(rate / MIB) for rate in rates]} "
              f"slowest_file={max(durations):.1f} s "
              f"free={status.f_bfree / status.f_blocks:.0%} errors={errors}")
        assert healthy_rate > 2 * SERVER_RATE
        # FC5 promises at least 82% of the other three servers' rate. This requires 60%.
        assert_correct(not errors and sum(rates) / len(rates) > 0.6 * 0.75 * healthy_rate)


if __name__ == "__main__":
    run_and_exit(run_case)
