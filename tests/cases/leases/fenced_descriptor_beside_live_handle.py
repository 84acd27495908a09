"""As fenced_descriptor_of_hidden_caller, while the file has a descriptor that is not fenced."""

from case_setup import assert_correct, run_and_exit
from scenarios.fenced_descriptor import can_change_mode


def run_case():
    assert_correct(not can_change_mode(has_live_handle=True))


if __name__ == "__main__":
    run_and_exit(run_case)
