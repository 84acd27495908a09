"""A pread that the library serves raises no FAN_ACCESS_PERM, so a scanner cannot deny it.

The control runs without the library.
"""

import subprocess
import sys

from case_calls import write_file
from case_preload import compile_program
from case_setup import (ARENAFS, IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit,
                        start_mounts)

SOURCE = r"""
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/fanotify.h>
#include <unistd.h>

static int group;
static _Atomic unsigned verdict = FAN_ALLOW;

static void* answer_events(void* argument) {
  struct fanotify_event_metadata event;
  while (read(group, &event, sizeof(event)) > 0) {
    const struct fanotify_response response = {event.fd, verdict};
    if (write(group, &response, sizeof(response)) < 0) break;
    close(event.fd);
  }
  return argument;
}

int main(int argument_count, char** arguments) {
  char data[4];
  group = fanotify_init(FAN_CLASS_CONTENT, O_RDONLY);
  if (fanotify_mark(group, FAN_MARK_ADD, FAN_ACCESS_PERM, AT_FDCWD, arguments[1]) != 0) return 77;
  pthread_t thread;
  pthread_create(&thread, NULL, answer_events, NULL);
  const int file = open(arguments[1], O_RDONLY);
  for (int index = 0; index < 50; ++index, usleep(10000))
    if (pread(file, data, sizeof(data), 0) != sizeof(data)) return 2;
  verdict = FAN_DENY;
  for (int index = 0; index < 10; ++index)
    if (pread(file, data, sizeof(data), 0) >= 0 || errno != EPERM) return 1;
  return 0;
}
"""


def run_case() -> None:
    with start_mounts("--size", "256M", mount_count=1) as (directory, mount):
        write_file(f"{mount}/frame", b"data")
        program = compile_program(SOURCE, f"{directory}/job")
        prefix = [] if IS_CONTROL else [ARENAFS, "run", "--"]
        exit_code = subprocess.run([*prefix, program, f"{mount}/frame"]).returncode
    if exit_code == TRIGGER_NOT_REACHED:
        sys.exit(exit_code)
    assert exit_code != 2
    assert_correct(exit_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
