"""An idle mount with 48,000 open files queries the leader without a pause, for as long as they stay
open, which takes about half a core on the mount and on the leader (E13).

It reads the attributes of every open file each second, and they no longer fit its metadata cache.
"""

import multiprocessing
import os
import signal
import time

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G19"
IS_CPU_HEAVY = True

WORKER_COUNT = 16
# docs/posix.md allows about 300,000 open files.
FILES_PER_WORKER = 3000
IDLE_SECONDS = 10
MAX_CORE_SHARE = 0.1


def open_files(directory, barrier):
    os.mkdir(directory)
    for index in range(FILES_PER_WORKER):
        descriptor = os.open(f"{directory}/{index}", os.O_RDONLY | os.O_CREAT)
        if IS_CONTROL:
            os.close(descriptor)
    barrier.wait()
    signal.pause()


def read_cpu_seconds(cluster, name):
    with open(f"/proc/{cluster.get_pid(name)}/stat") as stat_file:
        fields = stat_file.read().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_case():
    with start_cluster(mounts=1, size="1G", paths=2) as cluster:
        barrier = multiprocessing.Barrier(WORKER_COUNT + 1, timeout=300)
        workers = [multiprocessing.Process(target=open_files, daemon=True,
                                           args=(cluster.get_mount_path(0) / str(index), barrier))
                   for index in range(WORKER_COUNT)]
        for worker in workers:
            worker.start()
        barrier.wait()
        time.sleep(3)
        names = ["mount-0", cluster.get_leader()]
        initial_seconds = [read_cpu_seconds(cluster, name) for name in names]
        time.sleep(IDLE_SECONDS)
        mount_share, leader_share = ((read_cpu_seconds(cluster, name) - seconds) / IDLE_SECONDS
                                     for name, seconds in zip(names, initial_seconds))
        print(f"cores in use while idle: mount {mount_share:.2f}, leader {leader_share:.2f}")
        for worker in workers:
            worker.kill()
            worker.join()
        assert_correct(leader_share <= MAX_CORE_SHARE)


if __name__ == "__main__":
    run_and_exit(run_case)
