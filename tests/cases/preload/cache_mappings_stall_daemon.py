"""One user's mappings of the block cache stall the daemon until it is fenced (PL5, R10).

When another user's reads need memory, the daemon frees blocks of the first user's cache with one
hole punch per 64 KiB, under the runtime's lock. Each punch visits every mapping of that memfd, and
a process can map it any number of times. The control leaves the additional mappings out.
"""

import os
import subprocess
import time

from case_preload import compile_program
from case_setup import ARENAFS, IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G7"
PROCESS_COUNT = 32
MAPPING_COUNT = 0 if IS_CONTROL else 60000
DURATION_SECONDS = 15
SOURCE = r"""
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <grp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

// Arguments: path, uid, mapping count.
int main(int count, char** arguments) {
  const int uid = atoi(arguments[2]);
  assert(setgroups(0, NULL) == 0 && setgid(uid) == 0 && setuid(uid) == 0);
  static char data[1 << 20], line[512];
  const int descriptor = open(arguments[1], O_RDONLY);
  for (int pass = 0; pass < 3; ++pass)
    for (off_t offset = 0; pread(descriptor, data, sizeof(data), offset) > 0;) offset += 1 << 20;
  FILE* maps = fopen("/proc/self/maps", "r");
  while (fgets(line, sizeof(line), maps)) {
    unsigned long start, end;
    sscanf(line, "%lx-%lx", &start, &end);
    if (!strstr(line, "r--s") || !strstr(line, "memfd") || end - start < 16 << 20) continue;
    for (int index = 0; index < atoi(arguments[3]); ++index)
      mremap((void*)start, 0, end - start, MREMAP_MAYMOVE);
    break;
  }
  puts("ready");
  fflush(stdout);
  pause();
}
"""


def run_case():
    with start_cluster(mounts=2, size="1G", paths=2) as cluster:
        cluster.add_config_table("mount", memory_limit="256MiB")
        program = compile_program(SOURCE, cluster.directory / "reader")
        mount = cluster.get_mount_path(0)
        os.chmod(mount, 0o755)
        for name in ("first", "second"):
            (mount / name).write_bytes(os.urandom(64 * MIB))
            os.chmod(mount / name, 0o644)

        def start_reader(name, uid, mapping_count):
            return cluster.start_child(ARENAFS, "run", "--", program, mount / name, uid,
                                       mapping_count, stdout=subprocess.PIPE)

        readers = []
        for _ in range(PROCESS_COUNT):
            readers.append(start_reader("first", 3000, MAPPING_COUNT))
            assert readers[-1].stdout.readline() == "ready\n"
        readers.append(start_reader("second", 3001, 0))
        max_duration, errors = 0, set()
        end_time = time.monotonic() + DURATION_SECONDS
        while (start_time := time.monotonic()) < end_time:
            try:
                (mount / "frame").write_bytes(b"pixels")
            except OSError as error:
                errors.add(error.strerror)
            max_duration = max(max_duration, time.monotonic() - start_time)
            time.sleep(0.05)
        for reader in readers:
            reader.kill()
            reader.wait()
        fences = [event["member"] for event in cluster.get_fences()]
    print(f"root's slowest write of a small file: {max_duration:.1f} s, {errors=}, {fences=}")
    assert_correct(max_duration < 5 and not errors and not fences)


if __name__ == "__main__":
    run_and_exit(run_case)
