"""Disk faults of block servers that a control file selects while they run."""

import signal
import subprocess

from case_storage_loss import wait_for_preferred_owners

# The file $DISK_FAULT_PATH holds "KIND FIRST SECOND SUFFIX", for the LUN files with that suffix:
#   sector: a read that covers the offset FIRST fails after SECOND ms
#   latency: each call takes a random time from FIRST to SECOND ms
#   write: each write fails
#   sync: each fdatasync fails, and zeroes the unsynced writes in the arenas
#   all: each call fails
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kRead, kWrite, kSync };
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static struct { long count, offsets[4096], sizes[4096]; } unsynced[256];

static int must_fail(int descriptor, int call, long offset, long size) {
  char link[64], path[4096] = {0}, kind[16], suffix[64];
  long first, second;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ".img")) return 0;
  FILE* file = fopen(getenv("DISK_FAULT_PATH"), "re");
  if (!file) return 0;
  int count = fscanf(file, "%15s %ld %ld %63s", kind, &first, &second, suffix);
  fclose(file);
  if (count != 4 || !strstr(path, suffix)) return 0;
  if (!strcmp(kind, "latency")) {
    unsigned value;
    getrandom(&value, sizeof value, 0);
    usleep(1000 * (first + value % (second - first + 1)));
    return 0;
  }
  int has_failed = !strcmp(kind, "all") || (!strcmp(kind, "write") && call == kWrite) ||
                   (!strcmp(kind, "sync") && call == kSync);
  if (!strcmp(kind, "sector") && call == kRead && offset <= first && first < offset + size) {
    usleep(1000 * second);
    has_failed = 1;
  }
  errno = EIO;
  return has_failed;
}

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  if (must_fail(descriptor, kRead, offset, size)) return -1;
  return syscall(SYS_pread64, descriptor, data, size, offset);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  if (must_fail(descriptor, kWrite, offset, size)) return -1;
  ssize_t result = syscall(SYS_pwrite64, descriptor, data, size, offset);
  pthread_mutex_lock(&mutex);
  if (descriptor < 256 && offset >= 2 << 20 && unsynced[descriptor].count < 4096) {
    long index = unsynced[descriptor].count++;
    unsynced[descriptor].offsets[index] = offset;
    unsynced[descriptor].sizes[index] = size;
  }
  pthread_mutex_unlock(&mutex);
  return result;
}

ssize_t splice(int source, off_t* source_offset, int target, off_t* target_offset, size_t size,
               unsigned flags) {
  if (source_offset && must_fail(source, kRead, *source_offset, size)) return -1;
  return syscall(SYS_splice, source, source_offset, target, target_offset, size, flags);
}

int fdatasync(int descriptor) {
  int has_failed = must_fail(descriptor, kSync, 0, 0);
  pthread_mutex_lock(&mutex);
  while (descriptor < 256 && unsynced[descriptor].count > 0) {
    long index = --unsynced[descriptor].count;
    if (has_failed)
      syscall(SYS_fallocate, descriptor, 3, unsynced[descriptor].offsets[index],
              unsynced[descriptor].sizes[index]);
  }
  pthread_mutex_unlock(&mutex);
  errno = EIO;
  return has_failed ? -1 : syscall(SYS_fdatasync, descriptor);
}
"""


def enable_disk_faults(cluster):
    """Restarts each block server with the library that set_disk_fault() requires."""
    library_path = cluster.directory / "disk_faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path],
                   input=LIBRARY_SOURCE, text=True, check=True)
    for name in cluster.get_names("block-"):
        cluster.kill(name, signal_number=signal.SIGTERM)
        cluster.start_process(name, environment={
            "LD_PRELOAD": str(library_path),
            "DISK_FAULT_PATH": str(cluster.directory / f"{name}.fault")})
        wait_for_preferred_owners(cluster)


def set_disk_fault(cluster, names, kind, first=0, second=0, suffix=".img"):
    """The kind "none" ends the fault."""
    for name in names:
        (cluster.directory / "fault").write_text(f"{kind} {first} {second} {suffix}\n")
        (cluster.directory / "fault").rename(cluster.directory / f"{name}.fault")


def count_moves(cluster):
    return sum(cluster.read_log(name).count("new_owner")
               for name in cluster.get_names("metadata-"))
