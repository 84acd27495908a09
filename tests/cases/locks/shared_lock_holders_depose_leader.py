"""While 9,600 descriptors hold a shared `flock` on one file, 400 threads that try to take it
exclusively with LOCK_NB block the leader, which causes elections and stalls all mounts, with no
fault (R23, D10).

Each attempt lists all holders, and again whenever another attempt's release check is confirmed.
"""

import collections
import errno
import fcntl
import multiprocessing
import os
import threading
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

IS_CPU_HEAVY = True

LOCKING_MOUNT_COUNT = 4
# docs/posix.md allows 10,000 lock ranges per file.
HOLDERS_PER_MOUNT = 1 if IS_CONTROL else 2400
THREADS_PER_MOUNT = 100
DURATION_SECONDS = 15
RETRY_INTERVAL_SECONDS = 1


def retry_lock(path, outcomes):
    descriptor = os.open(path, os.O_RDONLY)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            outcomes.append("granted")
        except OSError as error:
            outcomes.append(errno.errorcode[error.errno])
        time.sleep(RETRY_INTERVAL_SECONDS)


def use_lock(path, barrier, results):
    for _ in range(HOLDERS_PER_MOUNT):
        fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_SH)
    barrier.wait()
    barrier.wait()
    outcomes = []
    threads = [threading.Thread(target=retry_lock, args=(path, outcomes))
               for _ in range(THREADS_PER_MOUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    results.put(collections.Counter(outcomes))
    barrier.wait()


def read_cpu_seconds(cluster):
    tick_count = 0
    for name in cluster.get_names("metadata"):
        with open(f"/proc/{cluster.get_pid(name)}/stat") as stat_file:
            tick_count += int(stat_file.read().rpartition(") ")[2].split()[11])
    return tick_count / os.sysconf("SC_CLK_TCK")


def run_case():
    with start_cluster(mounts=LOCKING_MOUNT_COUNT + 1, size="256M", paths=2) as cluster:
        other_mount, *mounts = cluster.get_mount_paths()
        (other_mount / "cache.lock").touch()
        barrier = multiprocessing.Barrier(LOCKING_MOUNT_COUNT + 1)
        results = multiprocessing.Queue()
        for mount in mounts:
            multiprocessing.Process(target=use_lock, args=(mount / "cache.lock", barrier, results),
                                    daemon=True).start()
        barrier.wait()
        initial_term, initial_cpu_seconds = cluster.get_status()["term"], read_cpu_seconds(cluster)
        barrier.wait()
        error_count, max_duration = 0, 0
        while results.qsize() < LOCKING_MOUNT_COUNT:
            start_time = time.monotonic()
            try:
                (other_mount / "frame").write_text("frame")
            except OSError:
                error_count += 1
            max_duration = max(max_duration, time.monotonic() - start_time)
            time.sleep(0.05)
        outcomes = sum((results.get() for _ in mounts), collections.Counter())
        cluster.get_leader()
        term = cluster.get_status()["term"]
        print(f"lock attempts: {dict(outcomes)}; term: {initial_term} -> {term}; user CPU time of "
              f"the replicas: {read_cpu_seconds(cluster) - initial_cpu_seconds:.1f} s; other "
              f"mount: {error_count} failed writes, longest write {max_duration:.1f} s")
        barrier.wait()
        for worker in multiprocessing.active_children():
            worker.join()
        assert_correct(term == initial_term and error_count == 0)
        assert_correct(set(outcomes) == {"EAGAIN"})


if __name__ == "__main__":
    run_and_exit(run_case)
