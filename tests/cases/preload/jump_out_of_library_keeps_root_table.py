"""A signal handler leaves a call with siglongjmp while the library has a state locked. After
setuid(2), the process still maps root's table (PL10, D11).

--control lets the handler return.
"""

import os
import subprocess
import sys

from case_preload import compile_program
from case_setup import (ARENAFS, IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_mounts)

SOURCE = r"""
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static sigjmp_buf target;
static volatile int signal_count, must_jump;

static void handle_alarm(int number) {
  ++signal_count;
  if (must_jump) siglongjmp(target, 1);
}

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
  for (int index = 0; index < 50; ++index, usleep(20000)) stat(arguments[1], &status);
  if (!has_table()) return 77;
  must_jump = arguments[2][0] == '1';
  signal(SIGALRM, handle_alarm);
  sigsetjmp(target, 1);
  while (signal_count < 20) {
    const int old_count = signal_count;
    ualarm(2000, 0);
    while (signal_count == old_count) stat(arguments[1], &status);
  }
  return setuid(65534) != 0 ? 2 : has_table();
}
"""


def run_case():
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        os.makedirs(f"{mount}/private/keys")
        program = compile_program(SOURCE, f"{directory}/job")
        exit_code = subprocess.run([ARENAFS, "run", "--", program, f"{mount}/private/keys",
                                    str(int(not IS_CONTROL))]).returncode
    if exit_code == TRIGGER_NOT_REACHED:
        sys.exit(exit_code)
    assert_correct(exit_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
