"""Under `arenafs run`, a program built with `gcc -fsanitize=address` exits before `main` (PL1).

The sanitizer's runtime requires the first position among the libraries, which the preload library
has. docs/preload.md does not list that. The control runs the program without the library.
"""

import subprocess
import tempfile

from case_setup import ARENAFS, IS_CONTROL, assert_correct, run_and_exit

OPEN_BUG = "G13"


def run_case():
    with tempfile.TemporaryDirectory() as directory:
        path = f"{directory}/program"
        subprocess.run(["gcc", "-fsanitize=address", "-x", "c", "-o", path, "-"],
                       input="int main(void) { return 0; }", text=True, check=True)
        subprocess.run([path], check=True)
        prefix = [] if IS_CONTROL else [ARENAFS, "run", "--"]
        exit_code = subprocess.run([*prefix, path]).returncode
    assert_correct(exit_code == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
