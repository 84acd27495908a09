"""An unlock succeeds although a store through its descriptor was refused before the lock."""

import fcntl

from case_calls import try_call
from case_setup import assert_correct, run_and_exit
from scenarios.store_beside_fenced_descriptor import STORED_BYTE, store_after_fence


def run_case() -> None:
    with store_after_fence() as (descriptor, other_path):
        outcomes = [try_call(fcntl.lockf, descriptor, operation)
                    for operation in (fcntl.LOCK_EX, fcntl.LOCK_UN)]
        first_byte = other_path.read_bytes()[:1]
    print(f"lock and unlock: {outcomes}; first_byte={first_byte!r}")
    assert_correct(outcomes != ["ok", "ok"] or first_byte == STORED_BYTE)


if __name__ == "__main__":
    run_and_exit(run_case)
