"""fread reports the end of the file instead of EIO, if damage starts at the kernel's outdated
size (P4).

The reader's daemon is paused while another mount extends the file. The control runs without the
library.
"""

import os
import subprocess

from case_preload import compile_program
from case_setup import ARENAFS, IS_CONTROL, MIB, assert_correct, run_and_exit, start_cluster

SOURCE = r"""
#include <stdio.h>
#include <unistd.h>

static char data[2 << 20] __attribute__((aligned(4096)));

int main(int argument_count, char** arguments) {
  FILE* stream = fopen(arguments[1], "r");
  if (write(1, "\n", 1) != 1 || read(0, data, 1) != 0) return 2;
  fread(data, 1, sizeof(data), stream);
  return !ferror(stream);
}
"""


def run_case() -> None:
    with start_cluster(mounts=2, size="64M") as cluster:
        reader_path, writer_path = (path / "frame" for path in cluster.get_mount_paths())
        writer_path.write_bytes(os.urandom(MIB))
        program = compile_program(SOURCE, cluster.directory / "job")
        prefix = [] if IS_CONTROL else [ARENAFS, "run", "--"]
        with subprocess.Popen([*prefix, program, reader_path], stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as job:
            job.stdout.readline()
            with cluster.pause_processes("mount-0"):
                with open(writer_path, "ab") as file:
                    file.write(os.urandom(MIB))
                for extent in cluster.run_json_command("info", "/frame")["extents"]:
                    if extent["offset"] >= MIB:
                        with open(cluster.get_lun_paths()[extent["lun_id"]], "r+b", 0) as lun:
                            os.pwrite(lun.fileno(), bytes(100), extent["lun_offset"])
                job.stdin.close()
    assert job.returncode in (0, 1)
    assert_correct(job.returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
