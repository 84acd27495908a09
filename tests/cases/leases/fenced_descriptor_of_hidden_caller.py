"""A caller in a container changes the mode through a fenced descriptor."""

from case_setup import assert_correct, run_and_exit
from scenarios.fenced_descriptor import can_change_mode


def run_case():
    assert_correct(not can_change_mode(has_live_handle=False))


if __name__ == "__main__":
    run_and_exit(run_case)
