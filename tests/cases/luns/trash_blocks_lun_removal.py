"""`lun remove` refuses for lack of space that only the trash occupies, and `df` counts as free."""

from case_setup import KIB, run_and_exit
from scenarios.removal_with_trash import run_case

OPEN_BUG = "N450"

if __name__ == "__main__":
    run_and_exit(lambda: run_case(file_size=256 * KIB))
