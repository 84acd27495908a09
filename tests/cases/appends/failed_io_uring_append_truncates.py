"""An io_uring append without O_DIRECT that exceeds a quota erases B's closed records (P1).

The control uses write(2).
"""

from case_setup import assert_correct, run_and_exit
from scenarios.io_uring_writes import is_data_lost


def run_case():
    assert_correct(not is_data_lost(reads_capability=False))


if __name__ == "__main__":
    run_and_exit(run_case)
