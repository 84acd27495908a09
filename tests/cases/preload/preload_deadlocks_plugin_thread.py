"""With the preload library, dlopen(3) never returns if the plugin's constructor waits for a thread
that makes the process's first call of a wrapped function.
"""

import os
import subprocess

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G13"
PLUGIN_SOURCE = r"""
#include <pthread.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static void* check_config(void* path) {
  return access(path, W_OK) == 0 ? path : NULL;
}

__attribute__((constructor)) static void initialize_plugin(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, check_config, getenv("CONFIG_PATH"));
  pthread_join(thread, NULL);
}
"""
HOST_SOURCE = r"""
#include <dlfcn.h>

int main(int argument_count, char** arguments) {
  return dlopen(arguments[1], RTLD_NOW) == 0;
}
"""
TIMEOUT_SECONDS = 10


def compile_source(source, output_path, *flags):
    subprocess.run(["gcc", "-x", "c", "-", "-o", output_path, *flags], input=source, text=True,
                   check=True)


def run_case():
    with start_cluster(mounts=1, size="1G") as cluster:
        plugin_path, host_path = cluster.directory / "plugin.so", cluster.directory / "host"
        compile_source(PLUGIN_SOURCE, plugin_path, "-shared", "-fPIC")
        compile_source(HOST_SOURCE, host_path)
        config_path = cluster.get_mount_path(0) / "plugin.conf"
        config_path.touch()
        prefix = [] if IS_CONTROL else [ARENAFS, "run", "--"]
        try:
            exit_code = subprocess.run([*prefix, host_path, plugin_path], timeout=TIMEOUT_SECONDS,
                                       env=os.environ | {"CONFIG_PATH": config_path}).returncode
        except subprocess.TimeoutExpired:
            exit_code = None
        print(f"exit_code={exit_code}; None means no exit within {TIMEOUT_SECONDS} s")
        assert_correct(exit_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
