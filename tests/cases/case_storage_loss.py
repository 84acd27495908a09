"""A block server whose paths to the array fail, while the other servers keep theirs."""

import contextlib
import os
import signal
import subprocess
import threading
import time

from case_setup import MIB
from harness import wait_until

# While the file $STORAGE_LOSS_PATH exists, each disk call on a LUN file fails with EIO, as it does
# on a dm-multipath device without a path. With $STORAGE_QUEUES it waits, as with queue_if_no_path.
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_lost(int descriptor) {
  char link[64], path[4096] = {0};
  if (access(getenv("STORAGE_LOSS_PATH"), F_OK) != 0) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ".img")) return 0;
  while (getenv("STORAGE_QUEUES") && access(getenv("STORAGE_LOSS_PATH"), F_OK) == 0) usleep(5000);
  errno = EIO;
  return !getenv("STORAGE_QUEUES");
}

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  return is_lost(descriptor) ? -1 : syscall(SYS_pread64, descriptor, data, size, offset);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return is_lost(descriptor) ? -1 : syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t splice(int source, off_t* source_offset, int target, off_t* target_offset, size_t size,
               unsigned flags) {
  if (source_offset && is_lost(source)) return -1;
  return syscall(SYS_splice, source, source_offset, target, target_offset, size, flags);
}

int fdatasync(int descriptor) {
  return is_lost(descriptor) ? -1 : syscall(SYS_fdatasync, descriptor);
}
"""


def get_owners(cluster):
    return {lun["id"]: lun["server"] for lun in cluster.get_status().get("luns", [])}


def wait_for_preferred_owners(cluster):
    owners = {lun["id"]: server["name"] for server in cluster.load_config()["block_servers"]
              for lun in server["luns"]}
    wait_until(lambda: get_owners(cluster) == owners, "each LUN has its preferred owner")
    cluster.run_command("wait-healthy")


def enable_storage_loss(cluster, name, **environment):
    """Restarts the block server `name`. Returns the path whose existence fails its disk calls."""
    library_path = cluster.directory / "storage_loss.so"
    flag_path = cluster.directory / f"{name}.lost"
    if not library_path.exists():
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path],
                       input=LIBRARY_SOURCE, text=True, check=True)
    cluster.kill(name, signal_number=signal.SIGTERM)
    cluster.start_process(name, environment=environment | {
        "LD_PRELOAD": str(library_path), "STORAGE_LOSS_PATH": str(flag_path)})
    wait_for_preferred_owners(cluster)
    return flag_path


@contextlib.contextmanager
def run_writers(mount_path):
    """Rewrites four files of 8 MiB in a loop, and yields the list of their errors."""
    errors, is_finished, data = [], threading.Event(), os.urandom(8 * MIB)

    def write_frames(index):
        while not is_finished.wait(0.05):
            try:
                (mount_path / f"frame-{index}").write_bytes(data)
            except OSError as error:
                errors.append(error.strerror)

    threads = [threading.Thread(target=write_frames, args=[index]) for index in range(4)]
    for thread in threads:
        thread.start()
    try:
        time.sleep(1)
        yield errors
    finally:
        is_finished.set()
        for thread in threads:
            thread.join()


def interrupt_storage(cluster, name, flag_path, is_pause):
    """Fails the disk calls of `name`, or pauses it, until 1 s after its LUNs have moved."""
    cluster.pause(name) if is_pause else flag_path.touch()
    wait_until(lambda: name not in get_owners(cluster).values(), f"the LUNs left {name}")
    time.sleep(1)
    cluster.resume(name) if is_pause else flag_path.unlink()
