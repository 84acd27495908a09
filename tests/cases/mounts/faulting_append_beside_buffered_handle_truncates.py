"""As container_faulting_append_truncates, beside an O_RDWR handle before Linux 6.6 (P1)."""

import os

from case_setup import run_and_exit
from container_faulting_append_truncates import is_data_lost

if __name__ == "__main__":
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    run_and_exit(lambda: is_data_lost(has_intermediate_size=False, has_buffered_handle=True))
