"""With the preload library, the first call of a wrapped function clears the pending dlerror(3)."""

import subprocess
import tempfile
from pathlib import Path

from case_preload import COMMAND_PREFIX, compile_program
from case_setup import assert_correct, run_and_exit

SOURCE = r"""
#include <dlfcn.h>
#include <unistd.h>

int main(void) {
  dlopen("/absent.so", RTLD_NOW);
  access("/absent.so", W_OK);
  return dlerror() == 0;
}
"""


def run_case() -> None:
    with tempfile.TemporaryDirectory() as directory:
        program = compile_program(SOURCE, Path(directory) / "loader")
        assert_correct(subprocess.run([*COMMAND_PREFIX, program], check=False).returncode == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
