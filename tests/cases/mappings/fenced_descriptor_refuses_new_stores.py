"""After a mount has rejoined, an idle fenced descriptor makes it refuse the stores through new
descriptors of that file.
"""

import os

from case_calls import try_call
from case_setup import assert_correct, run_and_exit
from scenarios.store_beside_fenced_descriptor import STORED_BYTE, store_after_fence

OPEN_BUG = "N330"


def run_case() -> None:
    with store_after_fence() as (descriptor, other_path):
        outcome = try_call(os.fsync, descriptor)
        first_byte = other_path.read_bytes()[:1]
    print(f"fsync: {outcome}; first_byte={first_byte!r}")
    assert_correct(outcome == "ok" and first_byte == STORED_BYTE)


if __name__ == "__main__":
    run_and_exit(run_case)
