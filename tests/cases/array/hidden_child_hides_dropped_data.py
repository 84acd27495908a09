"""As child_process_hides_dropped_data, outside the daemon's PID namespace (D7).

The hole punch fails, but the rename of the incomplete file succeeds.
"""

from case_setup import run_and_exit
from child_process_hides_dropped_data import run_case

if __name__ == "__main__":
    run_and_exit(lambda: run_case(is_hidden=True))
