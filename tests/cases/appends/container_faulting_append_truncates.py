"""As container_failed_append_truncates, for an append that fails with EFAULT (P1).

The daemon gets no WRITE before that rollback. The control leaves the getxattr out.
"""

from case_setup import assert_correct, run_and_exit
from scenarios.faulting_append import is_data_lost


def run_case():
    assert_correct(not is_data_lost(has_intermediate_size=False))


if __name__ == "__main__":
    run_and_exit(run_case)
