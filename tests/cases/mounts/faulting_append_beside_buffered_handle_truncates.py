"""As container_faulting_append_truncates, where TruncationProofs issues no token (P1)."""

import os

from case_setup import run_and_exit
from container_faulting_append_truncates import is_data_lost

if __name__ == "__main__":
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    run_and_exit(lambda: any(is_data_lost(has_intermediate_size, has_buffered_handle=True)
                             for has_intermediate_size in (False, True)))
