"""A path in a page of the heap or the stack that the program has unmapped gives SIGSEGV
instead of EFAULT. The control runs without the library.
"""

from case_setup import assert_correct, run_and_exit
from scenarios.unreadable_path import list_exit_codes

OPEN_BUG = "J39"


def run_case() -> None:
    assert_correct(list_exit_codes("munmap(path, 4096)") == [0, 0])


if __name__ == "__main__":
    run_and_exit(run_case)
