"""Behind a slow link, another mount still finds a flock(2) lock after its holder's close."""

from case_setup import IS_CONTROL, assert_correct, run_and_exit
from scenarios.closed_flock import is_lock_refused


def run_case():
    assert_correct(not is_lock_refused(stall_seconds=0, must_unlock=IS_CONTROL))


if __name__ == "__main__":
    run_and_exit(run_case)
