"""A handle of a directory that B renamed after A's lazy unmount gives ESTALE after an eviction.

--control omits the unmount.
"""

from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts
from scenarios.alias_handle import is_handle_stale


def run_case():
    with start_mounts("--size", "64M") as (_, a, b):
        assert_correct(not is_handle_stale(a, b, must_unmount=not IS_CONTROL))


if __name__ == "__main__":
    run_and_exit(run_case)
