"""A job that closes 48,000 files which another mount has deleted raises the leader's memory by
over 1 GiB and stalls it until it is deposed, with no fault (R23, ML1, C13).

Each close sends its own Poll, which the leader holds for 2 s. The repeated notice that lists all
remaining inodes is then copied into the reply of each of those thousands of polls.
"""

import multiprocessing
import os
import re
import subprocess
import time
from pathlib import Path

from case_setup import IS_CONTROL, MIB, assert_correct, create_cluster, run_and_exit

IS_CPU_HEAVY = True

WORKER_COUNT = 16
FILES_PER_WORKER = 3000
# The closes then span two of the notices, which the leader repeats every 5 s.
CLOSE_DURATION_SECONDS = 12
# The whole state takes under 30 MiB.
MAX_MEMORY_GROWTH = 256 * MIB


def hold_files(directory, barrier):
    os.mkdir(directory)
    descriptors = [os.open(f"{directory}/{index}", os.O_RDONLY | os.O_CREAT)
                   for index in range(FILES_PER_WORKER)]
    barrier.wait()
    barrier.wait()
    start_time = time.monotonic()
    for index, descriptor in enumerate(descriptors):
        os.close(descriptor)
        next_time = start_time + CLOSE_DURATION_SECONDS * index / FILES_PER_WORKER
        time.sleep(max(0, next_time - time.monotonic()))


def read_peak_memory(cluster, name):
    status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) * 1024


def run_case():
    with create_cluster() as cluster:
        cluster.has_trash = True
        cluster.start(mounts=2, size="1G", paths=2)
        first, second = cluster.get_mount_paths()
        barrier = multiprocessing.Barrier(WORKER_COUNT + 1)
        workers = [multiprocessing.Process(target=hold_files, args=(first / str(index), barrier),
                                           daemon=True) for index in range(WORKER_COUNT)]
        for worker in workers:
            worker.start()
        barrier.wait()
        if not IS_CONTROL:
            removals = [subprocess.Popen(["rm", "-rf", second / str(index)])
                        for index in range(WORKER_COUNT)]
            assert all(removal.wait() == 0 for removal in removals)
        time.sleep(1)
        names = cluster.get_names("metadata")
        initial_term = cluster.get_status()["term"]
        initial_peaks = {name: read_peak_memory(cluster, name) for name in names}
        barrier.wait()
        for worker in workers:
            worker.join()
        time.sleep(3)
        growth = max(read_peak_memory(cluster, name) - initial_peaks[name] for name in names)
        cluster.get_leader()
        status = cluster.get_status()
        print(f"growth of a replica's peak memory: {growth // MIB} MiB; "
              f"term: {initial_term} -> {status['term']}; fences: {status['fence_count']}; "
              f"exit codes: {sorted({worker.exitcode for worker in workers})}")
        # A busy machine can cause an election too, so the term is only printed.
        assert_correct(growth <= MAX_MEMORY_GROWTH)
        assert_correct(all(worker.exitcode == 0 for worker in workers))


if __name__ == "__main__":
    run_and_exit(run_case)
