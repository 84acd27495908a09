"""As container_truncation_of_shared_log_gives_eperm, for two threads with one descriptor."""

from case_setup import assert_correct, run_and_exit
from scenarios.container_truncation import is_truncation_refused


def run_case():
    assert_correct(not is_truncation_refused(has_remote_writer=True, shares_descriptor=True))


if __name__ == "__main__":
    run_and_exit(run_case)
