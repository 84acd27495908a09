"""`lun remove` can find no free range for extents as long as an arena, while the trash has some."""

from case_setup import MIB, run_and_exit
from scenarios.removal_with_trash import run_case

OPEN_BUG = "N450"

if __name__ == "__main__":
    run_and_exit(lambda: run_case(file_size=4 * MIB))
