"""As container_truncation_gives_eperm, while another mount also writes to the log."""

from case_setup import assert_correct, run_and_exit
from scenarios.container_truncation import is_truncation_refused


def run_case():
    assert_correct(not is_truncation_refused(has_remote_writer=True))


if __name__ == "__main__":
    run_and_exit(run_case)
