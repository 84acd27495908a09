"""A hypervisor stops A's guest and its clock, while B changes a file's mode. After the resume, and
before the store's messages arrive, A answers from its cache with the old mode (P2).

A library subtracts the duration of the pause from the daemon's CLOCK_BOOTTIME. The control
subtracts nothing.
"""

import os
import signal
import stat
import struct
import time
from concurrent.futures import ThreadPoolExecutor, wait

from case_preload import compile_program
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

OPEN_BUG = "N21"
PARTITION_SECONDS = 2
# The file $CLOCK_OFFSET_PATH holds the offset in nanoseconds.
LIBRARY_SOURCE = r"""
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* offset_ns;

__attribute__((constructor)) static void map_offset(void) {
  int descriptor = open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY);
  offset_ns = mmap(NULL, sizeof *offset_ns, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

static void add_offset(struct timespec* time, int sign) {
  int64_t time_ns = time->tv_sec * 1000000000 + time->tv_nsec + (offset_ns ? sign * *offset_ns : 0);
  *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
}

int clock_gettime(clockid_t clock_id, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, clock_id, time);
  if (clock_id == CLOCK_BOOTTIME) add_offset(time, -1);
  return result;
}

int timerfd_settime(int descriptor, int flags, const struct itimerspec* setting,
                    struct itimerspec* old_setting) {
  struct itimerspec real_setting = *setting;
  if (flags & TFD_TIMER_ABSTIME) add_offset(&real_setting.it_value, 1);
  return syscall(SYS_timerfd_settime, descriptor, flags, &real_setting, old_setting);
}
"""


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster, ThreadPoolExecutor(1) as executor:
        store_proxies = cluster.insert_proxies([0]).store
        offset_path = cluster.directory / "clock-offset"
        offset_path.write_bytes(struct.pack("q", 0))
        library_path = compile_program(LIBRARY_SOURCE, cluster.directory / "clock.so",
                                       "-shared", "-fPIC")
        cluster.kill("mount-0", signal_number=signal.SIGTERM)
        cluster.start_process("mount-0", cluster.directory / "proxies-0.toml", {
            "LD_PRELOAD": library_path, "CLOCK_OFFSET_PATH": str(offset_path)})
        cluster.start()
        a, b = (path / "frame" for path in cluster.get_mount_paths())
        b.touch(0o600)
        for _ in range(3):
            assert stat.S_IMODE(a.stat().st_mode) == 0o600
        pause_time_ns = time.monotonic_ns()
        with cluster.pause_processes("mount-0"):
            store_proxies.set_policy(HOLD)
            b.chmod(0o400)
            if not IS_CONTROL:
                with offset_path.open("r+b") as file:
                    file.write(struct.pack("q", time.monotonic_ns() - pause_time_ns))
        status = executor.submit(os.stat, a)
        wait([status], timeout=PARTITION_SECONDS)
        store_proxies.set_policy(FORWARD)
        mode = stat.S_IMODE(status.result().st_mode)
        print(f"{mode=:o}")
        assert_correct(mode == 0o400)


if __name__ == "__main__":
    run_and_exit(run_case)
