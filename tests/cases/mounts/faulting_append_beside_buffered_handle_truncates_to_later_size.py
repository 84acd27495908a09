"""As faulting_append_beside_buffered_handle_truncates, if A sees another size meanwhile (P1)."""

import os

from case_setup import run_and_exit
from container_faulting_append_truncates import is_data_lost

if __name__ == "__main__":
    os.environ["ARENAFS_BASELINE_KERNEL"] = "1"
    run_and_exit(lambda: is_data_lost(has_intermediate_size=True, has_buffered_handle=True))
