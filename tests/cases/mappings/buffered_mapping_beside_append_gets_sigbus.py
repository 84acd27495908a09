"""mapping_below_fstat_size_gets_sigbus before Linux 6.6, with an O_APPEND writer."""

import os

from case_setup import run_and_exit
from scenarios.growing_mapping import run_case

if __name__ == "__main__":
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    # run_case() follows IS_CONTROL.
    run_and_exit(lambda: run_case(os.O_WRONLY | os.O_APPEND))
