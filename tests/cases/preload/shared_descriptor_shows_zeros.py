"""With the preload library, a reader gets zeros in a log that several processes write (D4, D7, P4).

The processes share one O_WRONLY descriptor, as under `job > log`, and nobody is killed. The library
takes a range with lseek before it writes, so a later range can be accepted and committed before an
earlier one. The file is then no prefix of its writes. The kernel's offset lock prevents that.
"""

import os
import time

from case_preload import COMMAND_PREFIX, compile_program
from case_setup import MIB, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G6"
DURATION_SECONDS = 60
SOURCE = r"""
#include <assert.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(void) {
  char line[100];
  srand(getpid());
  memset(line, 'x', sizeof(line));
  for (int count = 1;; ++count) {
    assert(write(STDOUT_FILENO, line, sizeof(line)) == sizeof(line));
    if (count % 200 == 0) usleep(rand() % 20000);
    if (rand() % 200 == 0) assert(fdatasync(STDOUT_FILENO) == 0);
  }
}
"""


def find_zeros(path):
    """Follows the file like `tail -f`. Returns the offset of the first zero byte, or None."""
    end_time = time.monotonic() + DURATION_SECONDS
    with open(path, "rb", 0) as file:
        while time.monotonic() < end_time and file.tell() < 400 * MIB:
            data = file.read(MIB)
            if 0 in data:
                return file.tell() - len(data) + data.index(0)
            if not data:
                time.sleep(0.001)
    return None


def run_case():
    with start_cluster(mounts=2, size="2G", paths=2) as cluster:
        program = compile_program(SOURCE, cluster.directory / "writer")
        with open(cluster.get_mount_path(0) / "job.log", "wb") as log:
            writers = [cluster.start_child(*COMMAND_PREFIX, program, stdout=log) for _ in range(4)]
        path = cluster.get_mount_path(1) / "job.log"
        offset = find_zeros(path)
        assert all(writer.poll() is None for writer in writers)
        if offset is not None:
            time.sleep(3)
            with open(path, "rb") as file:
                print(f"a read returned zero at offset={offset}; "
                      f"3 s later that byte is {os.pread(file.fileno(), 1, offset)}")
        for writer in writers:
            writer.kill()
            writer.wait()
    assert_correct(offset is None)


if __name__ == "__main__":
    run_and_exit(run_case)
