"""After fread, ungetc and fflush, the descriptor's offset is at the end of the buffer, so the next
user of the descriptor skips bytes. The control runs without the library.
"""

import subprocess

from case_calls import write_file
from case_preload import compile_program
from case_setup import ARENAFS, IS_CONTROL, MIB, assert_correct, run_and_exit, start_mounts

SOURCE = r"""
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  unsigned char header[100];
  FILE* stream = fopen(arguments[1], "r");
  if (fread(header, 1, sizeof(header), stream) != sizeof(header)) return 2;
  if (ungetc(header[99], stream) != 99 || getc(stream) != 99 || getc(stream) != 100) return 1;
  stream = fopen(arguments[1], "r");
  if (fread(header, 1, sizeof(header), stream) != sizeof(header)) return 2;
  ungetc(header[99], stream);
  fflush(stream);
  return lseek(fileno(stream), 0, SEEK_CUR) != 99 || getc(stream) != 99 || getc(stream) != 100;
}
"""


def run_case() -> None:
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        write_file(f"{mount}/frame", bytes(range(256)) * (MIB // 256))
        program = compile_program(SOURCE, f"{directory}/job")
        prefix = [] if IS_CONTROL else [ARENAFS, "run", "--"]
        exit_code = subprocess.run([*prefix, program, f"{mount}/frame"]).returncode
    assert exit_code != 2
    assert_correct(exit_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
