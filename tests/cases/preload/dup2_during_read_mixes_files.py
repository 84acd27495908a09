"""With the preload library, a read beside dup2(2) moves the offset of the wrong file.

One thread reads records from a descriptor, which another thread or a signal handler keeps switching
between two files. The kernel takes each record from one file, and moves only that file's offset.
The records of each file must therefore arrive once and in order, through read(2) and fread(3).
"""

import subprocess

from case_preload import COMMAND_PREFIX, compile_program
from case_setup import assert_correct, run_and_exit, start_cluster

RECORD_COUNT = 20_000
SOURCE = r"""
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int descriptors[2];

static void switch_file(int signal_number) {
  static int index;
  assert(dup2(descriptors[index ^= 1], 100) == 100);
}

static void* switch_files(void* argument) {
  for (;; usleep(20)) switch_file(0);
}

// Arguments: two paths, the record count, "thread" or "signal", and "read" or "fread".
int main(int count, char** arguments) {
  for (int index = 0; index < 2; ++index) descriptors[index] = open(arguments[index + 1], O_RDONLY);
  switch_file(0);
  FILE* const stream = fdopen(100, "r");
  pthread_t thread;
  if (strcmp(arguments[4], "thread") == 0) {
    pthread_create(&thread, NULL, switch_files, NULL);
  } else {
    signal(SIGALRM, switch_file);
    ualarm(500, 500);
  }
  int next_numbers[2] = {0}, wrong_count = 0;
  for (int index = 0; index < atoi(arguments[3]); ++index) {
    char record[17] = {0};
    assert((strcmp(arguments[5], "read") == 0 ? read(100, record, 16)
                                              : fread(record, 1, 16, stream)) == 16);
    int* const next_number = &next_numbers[record[0] - '0'];
    wrong_count += atoi(record + 1) != *next_number;
    *next_number = atoi(record + 1) + 1;
  }
  printf("%d\n", wrong_count);
}
"""


def run_case() -> None:
    with start_cluster(mounts=1, size="256M") as cluster:
        program = compile_program(SOURCE, cluster.directory / "reader")
        paths = [cluster.get_mount_path(0) / str(index) for index in range(2)]
        for index, path in enumerate(paths):
            path.write_text("".join(f"{index}{number:014d}\n"
                                    for number in range(2 * RECORD_COUNT)))
        wrong_counts = {
            (switcher, function): int(subprocess.check_output(
                [*COMMAND_PREFIX, program, *paths, str(RECORD_COUNT), switcher, function]))
            for switcher in ("thread", "signal") for function in ("read", "fread")}
    print(f"records out of order: {wrong_counts}")
    assert_correct(not any(wrong_counts.values()))


if __name__ == "__main__":
    run_and_exit(run_case)
