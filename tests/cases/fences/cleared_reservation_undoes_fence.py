"""After another program has cleared the reservations, a fenced server overwrites the new owner's
block (P3). The control does not clear them.
"""

from case_setup import IS_CONTROL, run_and_exit
from scenarios.mock_scsi_array import check_fence_after_clear

OPEN_BUG = "J3"

if __name__ == "__main__":
    run_and_exit(lambda: check_fence_after_clear(not IS_CONTROL, lacks_aptpl=False))
