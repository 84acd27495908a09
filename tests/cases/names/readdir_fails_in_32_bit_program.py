"""A 32-bit program without large-file support lists every directory as empty, with EOVERFLOW."""

import os
import subprocess

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts


FILE_COUNT = 20
# Needs the Debian packages libc6-dev-i386 and lib32gcc-12-dev.
SOURCE = """
#include <dirent.h>
#include <stdio.h>
int main(int count, char** arguments) {
  DIR* directory = opendir(arguments[1]);
  int file_count = 0;
  for (struct dirent* entry; (entry = readdir(directory));) file_count += entry->d_name[0] != '.';
  perror("errno after readdir");
  printf("%d", file_count);
}
"""


def run_case(directory, a, b):
    program = directory + "/count-files"
    flags = ["-D_FILE_OFFSET_BITS=64"] if IS_CONTROL else []
    subprocess.run(
        ["gcc", "-m32", *flags, "-x", "c", "-o", program, "-"], input=SOURCE, text=True, check=True
    )
    os.mkdir(a + "/frames")
    for index in range(FILE_COUNT):
        open(f"{a}/frames/{index}.exr", "w").close()
    file_count = int(
        subprocess.run([program, a + "/frames"], stdout=subprocess.PIPE, check=True).stdout
    )
    print(f"the program listed {file_count} of {FILE_COUNT} files")
    assert_correct(file_count == FILE_COUNT)


def run_on_mounts():
    with start_mounts("--size", "512M") as paths:
        run_case(*paths)


if __name__ == "__main__":
    run_and_exit(run_on_mounts)
