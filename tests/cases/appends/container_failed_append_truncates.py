"""As failed_io_uring_append_truncates, after a getxattr of security.capability (P1)."""

from case_setup import assert_correct, run_and_exit
from scenarios.io_uring_writes import is_data_lost


def run_case():
    assert_correct(not is_data_lost(reads_capability=True))


if __name__ == "__main__":
    run_and_exit(run_case)
