"""A LUN of an earlier format in a block server's file blocks the first election of a new volume."""

from case_setup import run_and_exit
from scenarios.old_lun import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(is_new_store_used=False))
