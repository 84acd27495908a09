"""As contended_hidden_ftruncate_gives_eperm, if a handle's writes use the page cache."""

import os

from case_setup import run_and_exit
from scenarios.contended_truncation import run_case

if __name__ == "__main__":
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    run_and_exit(lambda: run_case(has_buffered_handle=True))
