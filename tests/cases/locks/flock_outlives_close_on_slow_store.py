"""A flock(2) with LOCK_NB is refused after the holder's close, because a commit is slow."""

from case_setup import assert_correct, run_and_exit
from scenarios.closed_flock import is_lock_refused


def run_case():
    assert_correct(not is_lock_refused(stall_seconds=2))


if __name__ == "__main__":
    run_and_exit(run_case)
