"""syncfs returns 0 while a store to a shared mapping waits for the array.

--control calls write instead.
"""

from case_setup import IS_CONTROL, assert_correct, run_and_exit
from scenarios.early_syncfs import is_sync_early


def run_case():
    assert_correct(not is_sync_early(is_mapped=not IS_CONTROL))


if __name__ == "__main__":
    run_and_exit(run_case)
