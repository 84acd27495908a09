"""As cluster_up_of_copy_takes_original_luns, if the original is renamed after the copy (P1)."""

from case_setup import run_and_exit
from scenarios.cluster_copy import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(is_original_renamed=True))
