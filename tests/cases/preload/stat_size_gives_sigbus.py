"""With the preload library, a mapping raises SIGBUS below the size that stat(2) returned (R1, PL1).

Mount 0 is cut off from the store for about 1 s, while mount 1 extends a file that is open on mount
0. The kernel's size is then outdated (N17), and a plain stat of the path updates it. The table
answers that stat without the kernel, which journal/preload-metadata.md rejects for an open file.
"""

import subprocess
import time

from case_preload import COMMAND_PREFIX, compile_program
from case_setup import KIB, assert_correct, run_and_exit, start_cluster
from tcp_proxy import FORWARD, HOLD

OPEN_BUG = "G6"
ROUND_COUNT = 8
SOURCE = r"""
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int count, char** arguments) {
  const int descriptor = open(arguments[1], O_RDONLY);
  struct stat status;
  for (int index = 0; index < 10; ++index) {
    assert(stat(arguments[1], &status) == 0);
    usleep(10000);
  }
  puts("ready");
  fflush(stdout);
  getchar();
  assert(stat(arguments[1], &status) == 0 && status.st_size > 0);
  const char* data = mmap(NULL, status.st_size, PROT_READ, MAP_SHARED, descriptor, 0);
  return data[status.st_size - 1] != 'x';
}
"""


def run_round(cluster, proxies, program, index):
    """Returns the exit code of a reader that maps the file after the partition."""
    reader_path, writer_path = (mount / f"cache-{index}" for mount in cluster.get_mount_paths())
    writer_path.write_bytes(b"")
    reader = cluster.start_child(*COMMAND_PREFIX, program, reader_path, stdin=subprocess.PIPE,
                                 stdout=subprocess.PIPE)
    assert reader.stdout.readline() == "ready\n"
    # Varies the phase of the mount's own check of the size, which runs each second.
    time.sleep(index / ROUND_COUNT)
    proxies.set_policy(HOLD)
    with open(writer_path, "ab") as file:
        file.write(b"x" * 64 * KIB)
    proxies.set_policy(FORWARD)
    time.sleep(0.05)
    reader.communicate("\n")
    return reader.returncode


def run_case():
    with start_cluster(mounts=2, size="1G", paths=2) as cluster:
        proxies = cluster.insert_proxies([0]).store
        program = compile_program(SOURCE, cluster.directory / "reader")
        exit_codes = [run_round(cluster, proxies, program, index) for index in range(ROUND_COUNT)]
    print(f"exit codes: {exit_codes}")
    assert_correct(not any(exit_codes))


if __name__ == "__main__":
    run_and_exit(run_case)
