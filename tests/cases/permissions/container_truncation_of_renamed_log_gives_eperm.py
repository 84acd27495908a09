"""As container_truncation_of_shared_descriptor_gives_eperm, if B has renamed the log."""

from case_setup import assert_correct, run_and_exit
from scenarios.container_truncation import is_truncation_refused


def run_case():
    assert_correct(
        not is_truncation_refused(has_remote_writer=True, shares_descriptor=True, is_renamed=True)
    )


if __name__ == "__main__":
    run_and_exit(run_case)
