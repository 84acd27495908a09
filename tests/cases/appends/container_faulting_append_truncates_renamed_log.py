"""As container_faulting_append_truncates, if the other mount has renamed the log (P1)."""

from case_setup import assert_correct, run_and_exit
from scenarios.faulting_append import is_data_lost


def run_case():
    assert_correct(not is_data_lost(has_intermediate_size=False, is_renamed=True))


if __name__ == "__main__":
    run_and_exit(run_case)
