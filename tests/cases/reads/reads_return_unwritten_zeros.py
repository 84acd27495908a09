"""sendfile during remote appends returns zeros (P4)."""

import multiprocessing
import os
import sys
import time

from case_setup import assert_correct, run_and_exit, start_cluster
from fault_cluster import KIB


def count_wrong_reads(path, stop_event, wrong_count):
    with open(path, "rb", 0) as file, open(os.memfd_create("copy"), "r+b", 0) as copy:
        while not stop_event.is_set():
            if "--pread" in sys.argv:
                data = os.pread(file.fileno(), 64 * KIB, 0)
            else:
                copy.seek(0)
                length = os.sendfile(
                    copy.fileno(), file.fileno(), 0, os.fstat(file.fileno()).st_size + 64 * KIB
                )
                data = os.pread(copy.fileno(), length, 0)
            if 0 in data:
                wrong_count.value += 1


def run_case():
    # --pread tests read(2), which uses the page cache only before Linux 6.6.
    if "--pread" in sys.argv:
        os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    with start_cluster(mounts=2, size="256M") as cluster:
        a, b = cluster.get_mount_paths()
        deadline = time.monotonic() + 40
        wrong_count, append_count = multiprocessing.Value("i", 0), 0
        while time.monotonic() < deadline and wrong_count.value == 0:
            name, stop_event = f"log-{append_count}", multiprocessing.Event()
            (b / name).touch()
            readers = [
                multiprocessing.Process(
                    target=count_wrong_reads, args=(a / name, stop_event, wrong_count), daemon=True
                )
                for _ in range(6)
            ]
            for reader in readers:
                reader.start()
            with open(b / name, "ab", 0) as file:
                for _ in range(500):
                    file.write(b"x" * 16)
                    os.fsync(file.fileno())
                    append_count += 1
            stop_event.set()
            for reader in readers:
                reader.join(20)
                assert reader.exitcode == 0
        print(f"{wrong_count.value} reads returned zeros during {append_count} appends of 'x'")
        assert_correct(wrong_count.value == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
