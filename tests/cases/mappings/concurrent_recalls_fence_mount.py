"""A mount has stored to 2,000 new mapped files, and 2,000 threads on other mounts load one page
each. With no fault, the first mount's daemon stalls, and the readers get SIGBUS after 60 s. It can
also be fenced, which drops the stores (PG2, D5, R10, R23). The control loads 16 pages at a time.

Each recall starts threads that poll every 100 microseconds, and so take all CPUs from the daemon's
event loop.
"""

import os
import subprocess
import time

from case_mapped_files import FILES_PER_WORKER, WORKER_COUNT, keep_mapped_files
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

IS_CPU_HEAVY = True

READ_TIMEOUT_SECONDS = 90
# Makes the result independent of the machine's size, and spares its other CPUs.
CPU_COUNT = 8
# Exits with the number of files whose first byte is not 1.
READER_SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>

static pthread_barrier_t barrier;
static atomic_int stale_count;

static void* load_page(void* index) {
  char name[32];
  sprintf(name, "%ld", (long)index);
  volatile char* page = mmap(NULL, 1, PROT_READ, MAP_SHARED, open(name, O_RDONLY), 0);
  if (!IS_SERIAL) pthread_barrier_wait(&barrier);
  if (page[0] != 1) ++stale_count;
  return NULL;
}

int main(void) {
  pthread_t threads[FILE_COUNT];
  pthread_barrier_init(&barrier, NULL, FILE_COUNT);
  for (long index = 0; index < FILE_COUNT; ++index) {
    pthread_create(&threads[index], NULL, load_page, (void*)index);
    if (IS_SERIAL) pthread_join(threads[index], NULL);
  }
  for (long index = 0; index < FILE_COUNT && !IS_SERIAL; ++index) {
    pthread_join(threads[index], NULL);
  }
  return stale_count;
}
"""


def run_case():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CPU_COUNT])
    with start_cluster(mounts=4, size="1G", paths=2) as cluster, keep_mapped_files(cluster):
        _, *mounts = cluster.get_mount_paths()
        executable = cluster.directory / "reader"
        subprocess.run(["gcc", "-pthread", f"-DFILE_COUNT={FILES_PER_WORKER}",
                        f"-DIS_SERIAL={int(IS_CONTROL)}", "-xc", "-", "-o", executable],
                       input=READER_SOURCE, text=True, check=True)

        start_time = time.monotonic()
        readers = [cluster.start_child(executable, cwd=mounts[index % len(mounts)] / str(index))
                   for index in range(WORKER_COUNT)]
        while (None in (exit_codes := [reader.poll() for reader in readers])
               and time.monotonic() < start_time + READ_TIMEOUT_SECONDS):
            time.sleep(0.1)
        fence_count = cluster.get_status()["fence_count"]
        print(f"exit codes of the readers after {time.monotonic() - start_time:.1f} s: "
              f"{exit_codes}; fences: {fence_count}")
        assert_correct(set(exit_codes) == {0} and fence_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
