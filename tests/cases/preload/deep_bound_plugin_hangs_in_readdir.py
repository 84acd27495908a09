"""With the preload library, a plugin loaded with RTLD_DEEPBIND hangs in `readdir` (PL1, PL2).

`opendir` on a mount returns the library's own structure instead of libc's. The plugin's `readdir`
binds to libc, which takes the descriptor in that structure for a lock that is held.
docs/preload.md does not list that. The control runs the program without the library.
"""

import os
import subprocess

from case_calls import write_file
from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_mounts

OPEN_BUG = "G13"
PLUGIN_SOURCE = """
#include <dirent.h>
int count_entries(DIR* stream) {
  int count = 0;
  while (readdir(stream) != 0) ++count;
  return count;
}
"""
HOST_SOURCE = r"""
#include <dirent.h>
#include <dlfcn.h>
#include <stdio.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  void* plugin = dlopen(arguments[1], RTLD_NOW | RTLD_DEEPBIND);
  DIR* stream = opendir(arguments[2]);
  if (plugin == 0 || stream == 0) return 3;
  int (*count_entries)(DIR*) = dlsym(plugin, "count_entries");
  alarm(20);
  printf("%d\n", count_entries(stream));
  return 0;
}
"""


def compile_source(source, path, *flags):
    subprocess.run(["gcc", *flags, "-x", "c", "-o", path, "-"], input=source, text=True, check=True)


def run_case():
    with start_mounts(mount_count=1) as (directory, mount):
        compile_source(PLUGIN_SOURCE, f"{directory}/plugin.so", "-shared", "-fPIC")
        compile_source(HOST_SOURCE, f"{directory}/host")
        os.mkdir(f"{mount}/frames")
        write_file(f"{mount}/frames/0001", b"data")
        prefix = [] if IS_CONTROL else [ARENAFS, "run", "--"]
        result = subprocess.run([*prefix, f"{directory}/host", f"{directory}/plugin.so",
                                 f"{mount}/frames"], stdout=subprocess.PIPE, text=True)
    print(f"exit code {result.returncode}, output {result.stdout!r}")
    assert result.returncode != 3, "dlopen or opendir has failed"
    assert_correct(result.stdout == "3\n")


if __name__ == "__main__":
    run_and_exit(run_case)
