"""In a container, a truncation beside a failing write gives EPERM. One thread appends to a log
whose quota is exhausted, and another calls ftruncate on it.
"""

from case_setup import assert_correct, run_and_exit
from scenarios.container_truncation import is_truncation_refused


def run_case():
    assert_correct(not is_truncation_refused(has_remote_writer=False))


if __name__ == "__main__":
    run_and_exit(run_case)
