"""In a 32-bit program, access(W_OK) succeeds in a snapshot, where every change gives EROFS (SN2).

The control compiles the program for 64 bits.
"""

import subprocess

from case_preload import compile_program
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_cluster

OPEN_BUG = "G15"
# Needs the Debian packages libc6-dev-i386 and lib32gcc-12-dev.
SOURCE = """
#include <unistd.h>
int main(int argument_count, char** arguments) {
  if (access(arguments[1], R_OK) != 0) return 2;
  return access(arguments[1], W_OK) == 0;
}
"""


def run_case() -> None:
    with start_cluster(mounts=1, size="64M") as cluster:
        program = compile_program(SOURCE, cluster.directory / "check-access",
                                  *([] if IS_CONTROL else ["-m32"]))
        show = cluster.get_mount_path(0) / "show"
        show.mkdir()
        (show / "scene").write_text("data")
        cluster.run_command("snapshot", "create", show, "old")
        exit_code = subprocess.run([program, show / ".snapshots/old/scene"]).returncode
    assert exit_code in (0, 1)
    assert_correct(exit_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
