"""Before Linux 6.18, syncfs returns 0 while a store to a shared mapping waits for the array.

--control calls write instead.
"""

import os
import sys

from case_setup import IS_CONTROL, TRIGGER_NOT_REACHED, assert_correct, run_and_exit
from scenarios.early_syncfs import is_sync_early

OPEN_BUG = "N9"


def run_case() -> None:
    # The baseline mode keeps the SYNCFS request of a newer kernel.
    if tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 18):
        sys.exit(TRIGGER_NOT_REACHED)
    assert_correct(not is_sync_early(is_mapped=not IS_CONTROL))


if __name__ == "__main__":
    run_and_exit(run_case)
