"""As container_faulting_append_truncates_renamed_log, if the file has security.capability (P1)."""

from case_setup import assert_correct, run_and_exit
from scenarios.faulting_append import is_data_lost


def run_case():
    assert_correct(
        not is_data_lost(has_intermediate_size=False, is_renamed=True, has_capability=True)
    )


if __name__ == "__main__":
    run_and_exit(run_case)
