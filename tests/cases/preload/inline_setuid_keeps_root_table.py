"""After a setuid(2) in inline assembly, a process still maps root's table (PL10, D11).

The control calls libc.
"""

import platform
import subprocess
import sys

from case_preload import compile_program
from case_setup import (ARENAFS, IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_mounts)

OPEN_BUG = "J34"
SOURCE = r"""
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_table(void) {
  char line[512];
  int is_found = 0;
  FILE* maps = fopen("/proc/self/maps", "r");
  while (fgets(line, sizeof(line), maps)) is_found |= strstr(line, "arenafs-preload") != NULL;
  fclose(maps);
  return is_found;
}

int main(int argument_count, char** arguments) {
  struct stat status;
  for (int index = 0; index < 50 && !has_table(); ++index, usleep(20000))
    stat(arguments[1], &status);
  if (!has_table()) return 77;
  long result = SYS_setuid;
  if (arguments[2][0] == '1') result = setuid(65534);
  else __asm__ volatile("syscall" : "+a"(result) : "D"(65534) : "rcx", "r11", "memory");
  return result != 0 ? 2 : has_table();
}
"""


def run_case() -> None:
    if platform.machine() != "x86_64":
        sys.exit(TRIGGER_NOT_REACHED)
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        program = compile_program(SOURCE, f"{directory}/job")
        exit_code = subprocess.run([ARENAFS, "run", "--", program, f"{mount}/keys",
                                    str(int(IS_CONTROL))]).returncode
    if exit_code == TRIGGER_NOT_REACHED:
        sys.exit(exit_code)
    assert exit_code != 2
    assert_correct(exit_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
