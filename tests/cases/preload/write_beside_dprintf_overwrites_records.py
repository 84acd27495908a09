"""With the preload library, write(2) beside another thread's dprintf(3) on one descriptor loses
records and leaves zeros, although each call and the close succeed (P1, D1, PL6, PL7).

libc's own write, which no OffsetUse counts, revokes the grant. publish_part() has already moved the
offset, and moves it back with a relative lseek, after the next dprintf has used it. The control
runs without the library.
"""

import subprocess

from case_preload import COMMAND_PREFIX, compile_program
from case_setup import assert_correct, run_and_exit, start_cluster

RECORD_SIZE = 16
FILE_COUNT = 20
SOURCE = r"""
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <unistd.h>

static int descriptor, message_count;
static atomic_int is_stopped;

static void* print_messages(void* argument) {
  while (!is_stopped) {
    usleep(300);
    for (int index = 0; index < 3; ++index)
      assert(dprintf(descriptor, "print %09d\n", message_count++) == 16);
  }
  return argument;
}

int main(int count, char** arguments) {
  descriptor = open(arguments[1], O_WRONLY | O_CREAT | O_EXCL, 0644);
  pthread_t thread;
  pthread_create(&thread, NULL, print_messages, NULL);
  int record_count = 0;
  for (char record[32]; record_count < 30000;) {
    sprintf(record, "write %09d\n", record_count++);
    assert(write(descriptor, record, 16) == 16);
  }
  is_stopped = 1;
  pthread_join(thread, NULL);
  assert(fsync(descriptor) == 0 && close(descriptor) == 0);
  printf("%d %d\n", record_count, message_count);
}
"""


def count_lost_records(cluster, program, name):
    output = subprocess.check_output([*COMMAND_PREFIX, program, cluster.get_mount_path(0) / name])
    expected = {b"%s %09d\n" % (prefix, index)
                for prefix, count in zip((b"write", b"print"), output.split())
                for index in range(int(count))}
    data = (cluster.get_mount_path(1) / name).read_bytes()
    lost = expected - {data[start:start + RECORD_SIZE]
                       for start in range(0, len(data), RECORD_SIZE)}
    print(f"{name}: record_count={len(expected)} lost_count={len(lost)} zero_count={data.count(0)}")
    return len(lost)


def run_case():
    with start_cluster(mounts=2, size="1G", paths=2) as cluster:
        program = compile_program(SOURCE, cluster.directory / "writer")
        has_loss = any(count_lost_records(cluster, program, f"log-{index}")
                       for index in range(FILE_COUNT))
    assert_correct(not has_loss)


if __name__ == "__main__":
    run_and_exit(run_case)
