"""With the preload library, write(2) beside dup2(2) overwrites data of the old file (PL1, P1, D1).

One thread writes numbered records to a descriptor, and another redirects that descriptor to the
next file with dup2, as a log rotation does. The kernel gives each write to one of the two files.
The library identifies the file, takes the range with lseek and writes in separate steps. A record
thus goes to the old file at the new file's offset, or the reverse. Every call succeeds.
"""

import subprocess

from case_preload import COMMAND_PREFIX, compile_program
from case_setup import assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G6"
FILE_COUNT = 200
RECORD_SIZE = 16
SOURCE = r"""
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static _Atomic int record_count, is_done;

static void* write_records(void* argument) {
  for (; !is_done; ++record_count) {
    char record[32];
    const int length = sprintf(record, "%015d\n", record_count);
    assert(write(100, record, length) == length);
  }
  return argument;
}

int main(int count, char** arguments) {
  const int file_count = atoi(arguments[2]);
  int* const descriptors = calloc(file_count, sizeof(int));
  pthread_t thread;
  for (int index = 0; index < file_count; ++index) {
    char path[4096];
    sprintf(path, "%s/%d.log", arguments[1], index);
    descriptors[index] = open(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
    assert(dup2(descriptors[index], 100) == 100);
    if (index == 0) pthread_create(&thread, NULL, write_records, NULL);
    for (const int end = record_count + 200; record_count < end;) usleep(100);
  }
  is_done = 1;
  pthread_join(thread, NULL);
  for (int index = 0; index < file_count; ++index)
    assert(fsync(descriptors[index]) == 0 && close(descriptors[index]) == 0);
  printf("%d\n", record_count);
}
"""


def run_case():
    with start_cluster(mounts=2, size="1G", paths=2) as cluster:
        program = compile_program(SOURCE, cluster.directory / "rotate")
        record_count = int(subprocess.check_output(
            [*COMMAND_PREFIX, program, cluster.get_mount_path(0), str(FILE_COUNT)]))
        files = [(cluster.get_mount_path(1) / f"{index}.log").read_bytes()
                 for index in range(FILE_COUNT)]
    data = b"".join(files)
    records = [data[start:start + RECORD_SIZE] for start in range(0, len(data), RECORD_SIZE)]
    expected_records = [b"%015d\n" % number for number in range(record_count)]
    print(f"{record_count} records written, {len(set(expected_records) - set(records))} lost; "
          f"{sum(0 in file for file in files)} of {FILE_COUNT} files have zeros")
    assert_correct(records == expected_records)


if __name__ == "__main__":
    run_and_exit(run_case)
