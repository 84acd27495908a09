"""A refused flock releases the lock that a concurrent call on the same open file description was
granted, so two mounts hold LOCK_EX, with no fault.

The control makes one call at a time. --blocking omits LOCK_NB on A.
"""

import fcntl
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from case_calls import try_call
from case_setup import IS_CONTROL, assert_correct, run_and_exit, start_mounts

ROUND_COUNT = 150
THREAD_COUNT = 1 if IS_CONTROL else 2
OPERATION = fcntl.LOCK_EX | (0 if "--blocking" in sys.argv else fcntl.LOCK_NB)


def lock_after_delay(descriptor):
    time.sleep(random.uniform(0, 0.004))
    return try_call(fcntl.flock, descriptor, OPERATION)


def run_case():
    violation_count = 0
    with start_mounts("--size", "256M") as (_, a, b), ThreadPoolExecutor(THREAD_COUNT) as pool:
        shared = os.open(a + "/lock", os.O_RDWR | os.O_CREAT)
        competitor = os.open(b + "/lock", os.O_RDWR)
        for _ in range(ROUND_COUNT):
            fcntl.flock(competitor, fcntl.LOCK_EX)
            calls = [pool.submit(lock_after_delay, shared) for _ in range(2)]
            time.sleep(0.002)
            fcntl.flock(competitor, fcntl.LOCK_UN)
            if try_call(fcntl.flock, competitor, fcntl.LOCK_EX | fcntl.LOCK_NB) == "ok":
                violation_count += any(call.done() and call.result() == "ok" for call in calls)
                fcntl.flock(competitor, fcntl.LOCK_UN)
            for call in calls:
                call.result()
            fcntl.flock(shared, fcntl.LOCK_UN)
        os.close(shared)
        os.close(competitor)
    print(f"rounds in which A and B both held LOCK_EX: {violation_count} of {ROUND_COUNT}")
    assert_correct(violation_count == 0)


if __name__ == "__main__":
    run_and_exit(run_case)
