"""A program passes a path in a page of its heap or stack that it has made unreadable."""

import subprocess

from case_preload import COMMAND_PREFIX, compile_program
from case_setup import start_mounts

SOURCE = r"""
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  struct stat status;
  char stack_page[4096] __attribute__((aligned(4096)));
  char* const path = arguments[2][0] == 'h' ? aligned_alloc(4096, 4096) : stack_page;
  strcpy(path, arguments[1]);
  if (stat(path, &status) != 0 || REMOVE_ACCESS != 0) _exit(2);
  _exit(stat(path, &status) == 0 || errno != EFAULT);
}
"""


def list_exit_codes(remove_access: str) -> list[int]:
    """`remove_access` is a C expression on `path`. The exit code is zero after EFAULT."""
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        program = compile_program(SOURCE, f"{directory}/job", f"-DREMOVE_ACCESS={remove_access}")
        exit_codes = [subprocess.run([*COMMAND_PREFIX, program, mount, region]).returncode
                      for region in ("heap", "stack")]
    print(f"{exit_codes=}")
    assert 2 not in exit_codes
    return exit_codes
