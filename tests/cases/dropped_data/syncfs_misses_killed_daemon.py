"""syncfs returns 0 if the daemon is killed before the commit. --control omits the kill."""

from case_setup import IS_CONTROL, assert_correct, run_and_exit
from scenarios.early_syncfs import is_sync_early


def run_case():
    assert_correct(not is_sync_early(is_mapped=False, must_kill=not IS_CONTROL))


if __name__ == "__main__":
    run_and_exit(run_case)
